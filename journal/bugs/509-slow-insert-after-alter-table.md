# A slow `INSERT` failed with `VersionExpired` after an `ALTER TABLE`

**Found by.** A model that had not written the code, testing the core.

**Symptom.** If its first row arrived after the target's open container had been sealed, had expired and had been deleted, it failed.
Nothing was committed.

**Cause.** After an `ALTER TABLE`, an append looks up its id at its first row, in the open container of its first snapshot. Unlike the
upload, that lookup did not take `VersionExpired` for a seal.

**Fix.** Both lookups of append ids now do, and ask the successor.

**Test.** `append_ids_are_found_after_the_open_container_has_been_deleted` in `write_path/appends.rs`.

**Cost.** None.

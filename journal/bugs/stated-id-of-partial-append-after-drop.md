# Not a bug: the id of a partly failed `restow append` gives exit 7 after a drop

**Found by** a model that had not written the code, testing the latest fixes.

**Symptom.** `append b x.csv y.csv` committed one file, failed on the other, and stated an id. After `DROP TABLE` and `CREATE TABLE`, a run with
that id exited 7. Release 0.2.0 loaded both files.

**Why it stays.** The id names the dropped table, whose committed rows may have been copied into the new one. Loading them again could store
them twice. The run adds nothing, and its error says to use a new id. `docs/appends.md` now names this source of stated ids too.

# A retry stored its rows again after a rename (open for chosen ids)

**Found by.** The model that fixed bug 205.

**Symptom.** After `OutcomeUnknown`, a job renamed the table. The retry got `InvalidInput` for the missing name, or stored the rows again in
the name's next table.

**Cause.** Ids move with their table, and the retry knew only the name.

**Fix.** The random id that a statement or the command states ends with its table's id and a checksum. A retry also looks the id up in that
table if it has lost the name. `append` and `import` number their files within one table, so they exit 7 and name it.

**Failed attempts.** A model that had not written the code found that two parts of the first fix lost acknowledged rows. The client
remembered the table of each unknown outcome, which then captured the next table's load under the same id, after the caller had settled the
outcome by a query. That was removed. And without the checksum, ids of the caller's own such as `<uuid>_table1` collapsed into one.

**No fix for a chosen id.** Take a job that loads `staging` with `--id daily`, renames it, and runs again. The nodes receive the same requests
whether that is a retry or not. If it is not, the first receipt would leave the new table empty. The same holds after a drop or a replacement.

**Appends from Python, Rust and ADBC** stated a random id that was made before its table was known, which a model that had not written the code
found. They now use the `StatementCommit` of statements, which adds the table when the commit begins. A retry resolves the name once, uploads
to that very table, and reads the stated table only after it has lost the name. So a rename during the retry hides no commit either. If the
stated table has the id, the rows go there for comparison. A certain failure states the id without the table.

**After a drop or a replacement,** the ids are gone, and the rows may have been read, or copied by `CREATE OR REPLACE TABLE t AS SELECT * FROM t`.
A new commit could store them twice, and `InvalidInput` would say that nothing was committed. So an append or `INSERT` with a stated id stays
`OutcomeUnknown`, and the message says to use a new id. A creation or replacement runs again: its stated table is usually a discarded staged
one, which a client cannot tell from a dropped one, and the result has its rows once.

**Test.** `tests/test_retries_after_renames.py`, with an expected failure for chosen ids, and
`the_stated_id_of_an_append_finds_its_table_after_a_rename` in `write_path/commit_outcomes.rs`.

**Cost.** Such a retry makes up to two more lookups in the directory. A token without a right on the new name gets `OutcomeUnknown` again.

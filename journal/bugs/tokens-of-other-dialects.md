# Three forms were read as another dialect's

**Found by.** A model that had not written the code, testing the clients.

**Symptom.** The text of a comment `/*! ... */` ran, `interval - 1` was minus one second beside a column of that name, and `a POSITIONAL JOIN b` was a
cross join, also in the last release.

**Cause.** The generic dialect expands MySQL's comments, accepts a signed interval without a unit, and takes an unknown word before `JOIN` for an
alias.

**Fix.** The tokenizer uses Restow's dialect, without that expansion. `INTERVAL` before a signed number without a unit is a name, and `POSITIONAL
JOIN` is rejected.

**Test.** `SYNTAX` and `ERRORS` in `tests/test_sql_values.py`.

**Cost.** `INTERVAL -1` needs a unit or quotes. Speed was not measured.

# A rename gave a query `PermissionDenied`

**Found by** a model that had not written the code (the core).

**Symptom.** While `live` was renamed to `old` and `staging` to `live`, a token with a right on `live` was denied in 1 to 5 of 30 swaps, and
told to ask for another token.

**Cause.** Nodes check each request against the table's present name. The client passed their denial on, also when it had looked the name up just before the rename.

**Fix.** After a denial the client looks the name up again. A query that has yet to read a version goes on with the name's new table. A running
scan fails with `InvalidInput`, as an append does, and says to run the query again. No node grants more than before.

**Rejected.** Letting the scan finish. Rights follow the name at one instant, and a node cannot tell a running scan from a new one that names an
old version. So the token could keep reading a table that was renamed to take it away.

**Tests.** `tests/test_rights_during_renames.py`.

**Cost.** One lookup after a denial.

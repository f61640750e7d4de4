# A timestamp parameter lost its zone

**Found by.** A model that had not written the code, testing the clients.

**Symptom.** `? AT TIME ZONE 'Asia/Tokyo'` read 10:00 UTC as 10:00 in Tokyo, and `CREATE TABLE ... AS SELECT ?` made a column without a zone. A text
literal with an offset was read the same way.

**Cause.** Every timestamp parameter was cast to `TIMESTAMP`, and so was the text.

**Fix.** A parameter with an offset is a `TIMESTAMPTZ`, and so is such a literal before `AT TIME ZONE`.

**Test.** `test_a_timestamp_parameter_keeps_its_zone` and `TIMES` in `tests/test_sql_values.py`.

**Cost.** `SELECT ?` returns a timestamp with a zone for such a parameter.

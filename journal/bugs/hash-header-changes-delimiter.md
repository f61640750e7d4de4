# A header with `#` was skipped, and the file got another delimiter

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** `#;Driver;Depot` above `1;Doe, Jane;Bonn` loaded as two columns that were named after the first row.

**Cause.** The delimiter was chosen from the rows below the line with `#`. The comma won, and the line had another width under it, like a comment.

**Fix.** If that delimiter does not split the line like the rows and another one does, the other one decides whether it is the header.

**Test.** `test_a_header_with_a_hash_decides_the_delimiter` in `tests/test_input_values.py`.

**Cost.** Up to four more passes over the first 200 rows of a file with a comment.

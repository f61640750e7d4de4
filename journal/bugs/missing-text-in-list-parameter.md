# A missing text in a list parameter made `IN (?)` match other rows

**Found by** a model that had not written the code, testing the clients and connectors.

**Symptom.** With a pandas column of `"01067"` and a missing value, `IN (?)` also returned `1067`, and long codes that differ in their last digits.

**Cause.** pandas yields NaN for missing text. A float in the list made the comparison one of floats.

**Fix.** In a list with text or bytes, NaN is null.

**Test.** `test_a_missing_text_in_a_list_matches_no_other_text` in `tests/test_python_parameters.py`.

**Cost.** Two more passes over the list.

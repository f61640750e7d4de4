# Lookups by long texts kept `restow organize` from creating another global index

**Found by.** A model that had not written the code, testing [the fix for long keys](long-keys-stop-organizer.md).

**Symptom.** After 100 lookups by a text of 4 KB and 100 by an integer, three runs of `restow organize` created no index on the integer.

**Cause.** A review tries one class of queries. If it found no index for that class, it committed nothing, which ended the command's
reviews. The next command started with the same class.

**Fix.** The command reviews again after each review that has rejected a class for the first time.

**Test.** `test_lookups_by_long_texts_do_not_prevent_an_index_on_another_column`.

**Cost.** One more review, after at least 200 ms, for each rejected class. A node records at most 16 classes for a table.

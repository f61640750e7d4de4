# Open: a sort of rows with a few long texts fails in place of spilling

**Found by** a model that had not written the code, testing the last fixes of SQL.

**Symptom.** With 32 MiB for a query, a sort of 600,000 rows, of which 0.2% had 30 KB of text, exceeded the memory limit in 11 of 15 runs.
With rows of equal width, all 15 passed. No answer was wrong.

**Cause.** Not traced. No fix was tried, for lack of time.

**Test.** None, since the failure is intermittent.

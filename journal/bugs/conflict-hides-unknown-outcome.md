# `into_receipts` could hide an unknown outcome

**Found by** a model that had not written the code, reading it while it extended the tests of outcomes.

**Symptom.** If one container conflicted and a later one had an unknown outcome, `ReorganizeReport::into_receipts` returned the conflict.

**Cause.** It returned the first error.

**Fix.** It chooses the error as the command and Python do.

**Test.** `an_earlier_conflict_does_not_hide_an_unknown_outcome`. It was not run without the fix.

**Cost.** None.

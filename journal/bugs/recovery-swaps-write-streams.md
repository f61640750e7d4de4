# A rebuilt table log swapped write streams

**Found by** a model that had not written the code (the operator's tools).

**Symptom.** The open containers of two streams are 5 and 4, and the earlier ones have expired. After the log was rebuilt, the first stream
appended to container 4, so its `_row_id` decreased.

**Cause.** A container does not store its stream. Without a predecessor, the log guesses it from the id.

**Fix.** The recovery of a log with several streams ends by sealing the open containers, so each stream gets one with a greater id than all
others. This is a new step, and old logs replay as before.

**Test.** `row_ids_keep_increasing_in_a_write_stream_whose_earlier_containers_have_expired`.

**Cost.** One more container for each stream at each forced recovery of such a log.

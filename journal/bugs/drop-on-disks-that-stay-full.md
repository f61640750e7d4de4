# `DROP TABLE` could not make room while another program kept the disks full

**Found by** a model that had not written the code, testing bad disks.

**Symptom.** With most disks full, `DROP TABLE` timed out.

**Cause.** A drop needs a majority of the Raft logs. raft-engine allocates at most 2 MiB ahead, and gives that up whenever it closes a file.
A node frees its ballast once, and a program that goes on writing takes that space too.

**Fix.** The Raft log has its own reserve of 8 MiB, in an unnamed file. When a write or an allocation fails for lack of space, it frees that
many bytes and repeats it at once, until it succeeds or the reserve is empty.

**Rejected.** Allocating further ahead in the log's own files: a rotation, a scrub and every reopening truncate them.

On two real ext4 file systems of 150 MB, each with a loop that kept filling it, and after enough statements to use up what raft-engine had
allocated, the drop failed without the fix (one run) and succeeded with it (three runs). With a version retention of 2 s, both nodes deleted
the files after 2 s in one run. In the two others that took over 5 s and over 15 s, for a cause that was not found.

**What remains.** The reserve is finite, and a restart gives it up.

**Test.** `a_table_is_dropped_although_another_program_has_filled_most_disks` was an expected failure. Its fault rejected every write of the
log, which no fix can survive. It now accepts a write into space that the log has just freed, and the test also waits for the files' deletion.
At first the fault accepted any repeated write, so the test did not depend on the freeing. It now counts the blocks that the file system has released.

**Cost.** 8 MiB and one file descriptor on each node.

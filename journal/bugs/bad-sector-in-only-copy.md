# A block with a bad sector and no other copy could not be given up

**Found by** a model that had not written the code, testing the fixes of forced recovery.

**Symptom.** Two nodes of a container are lost, and one sector of the survivor gives `EIO`. `cluster recover` exited 6 after 45 s with "cannot
check the blocks". One bad sector could also fail it beside an intact copy, if that holder was asked first.

**Cause.** Every I/O error counted as transient, without a limit, and the first one ended the search for a copy.

**Fix.** A copy is *unreadable* once every read of it has failed for the repair delay, on a disk that passes a trial write and read. That is
the rule for a file that cannot be opened. Until then the command fails, and says when to repeat it. The search asks every holder.

**Rejected.** Copying the readable sectors to a new replica, as for a corrupt block. A move would then delete the only copy without the
operator's consent, although the errors may end. So such a container is not moved until the block is readable or given up.

**Tests.** `a_forced_recovery_gives_up_a_block_whose_every_copy_has_a_bad_sector` and
`a_block_whose_io_errors_end_within_the_repair_delay_is_not_given_up`.

**Cost.** The operator waits for the repair delay, which a restart of the node starts again.

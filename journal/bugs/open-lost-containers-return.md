# Containers of a lost history return with a recovery of the directory

**Open.** Found by a model that had not written the code, while it tested the fix of [container ids after old disks](container-id-after-old-disks.md).

**Symptom.** Four of five nodes return to old disks, and the table takes fewer containers than it has lost. The fifth node returns, and after
`cluster recover` some lost appends are back. Those that were loaded again in between are there twice.

**Cause.** The fifth node has a replica of the directory, so the directory is recovered too. `adopt_placements` adopts that node's containers
with unused ids, and `collect_table_inventory` then takes them for placed ones.

**Not tried,** for lack of time. The recovery must tell a directory that has continued from old disks from a stale survivor. For the latter, the
same containers hold acknowledged rows that must stay.

**Test.** `a_recovered_directory_adopts_no_container_of_a_lost_history` is expected to fail.

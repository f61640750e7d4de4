# A recovery applies the renames of a lost history

**Open.** **Found by** a model that had not written the code, while it tested the fixes of `cluster recover`.

**Symptom.** Four of five nodes return to old disks and continue. The fifth returns with the lost history, and `cluster recover` runs.
The lost history had renamed `live` to `retired`, and `staging` to `live`. The recovery repeated both, so `live` no longer had the rows appended to it.
The report names no rename.

**Cause.** From reading: `merge_inventories` takes the nodes' latest copy of the renames, and `adopt_tables` applies it as it must for a stale survivor.

**Considered, not built.** A rejection that names the fifth node. In one run the renames returned even with `--lost` for that node, after it had
run for some seconds, so the other nodes' copies can have them too. A fix must compare the copies with the directory's own state, and remove entries
from them, which no message does. There was no time to build and test that.

**Test.** `a_recovery_applies_no_rename_of_a_lost_history` is expected to fail.

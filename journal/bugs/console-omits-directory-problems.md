# The console showed `ready` for a node that counted as dead

**Found by** a model that had not written the code, testing the operator's tools.

**Symptom.** `/api/status` gave `ready` and no problem for a slow node that had lost all its replicas, while `status` gave `degraded`.

**Cause.** Only the command added the problems that the directory knows to the nodes' reports.

**Fix.** Both call `Client::check_cluster_health`.

**Test.** `the_status_and_the_console_name_a_late_node_before_it_counts_as_dead`.

**Cost.** One more read of the directory for each refresh of the console.

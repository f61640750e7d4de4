# The tests of global indexes ran without organizers, and one retried failed queries

**Found by** a model that had not written the code, reading the tests.

**Symptom.** `queries_bypass_a_node_that_only_clients_reach` passed if one query in 120 s succeeded. Most other tests never met the
copies that an organizer adds and moves, which every default cluster has.

**Cause.** The tests name the node of each partition, and an organizer changes that within a second.

**Fix.** In that test no query may fail. The first three have 15 s, and each later one 4 s. It waits only for the expected access path.

These now run with the nodes' organizers too:

| Subject | Test |
|---|---|
| A paused, isolated or emptied node | `no_query_fails_while_organizers_move_copies_off_a_paused_isolated_or_emptied_node` |
| Hung reads | `an_organizer_replaces_the_copies_on_a_disk_whose_reads_hang` |
| A restart, corrupt copies, a dead node | `no_query_fails_beside_organizers_after_a_restart_with_corrupt_copies_and_a_dead_node` |
| Changes of the schema, and drops | `a_client_notices_every_change_of_the_schema_and_the_table_beside_organizers` |
| Expiry | `a_container_expires_from_all_partitions_at_once_beside_organizers` |
| Renames and replacements | `cached_routes_follow_a_rename_and_a_replacement_beside_organizers` |

The others keep their fixed layout, since they assert what happens to an only copy or to one exact change, which an organizer would
prevent. The fault harness races splits, merges and moves with the organizers.

**Cost.** Four more clusters in the tests, and none in the product.

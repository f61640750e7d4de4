# Gaps in the fixes of retries, restores and idle clients

**Found by.** A model that had not written the code, testing those fixes. Each test fails without its fix. No cost was timed.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The retry of `CREATE OR REPLACE TABLE` with its stated id replaced a later table, and dropped its rows. | Only the name's present table was searched for the id. | If the table that the id names was published and is gone, the retry stays `OutcomeUnknown`. That takes up to three more reads of the directory. | `test_the_retry_of_a_replacement_does_not_undo_a_later_change` |
| One failed Python append blocked the iterators of other routing keys with its id. The fix of used sources had caused that. | The sample of its first rows was kept by table and id alone. | The routing key is part of that key. | `test_a_failed_append_does_not_block_its_id_under_another_routing_key` |
| After every node was replaced, a gateway rejected each new token. | Its check of a token never refreshed the list of nodes. | It does so when no node answers. | `test_a_gateway_verifies_a_new_token_after_every_node_has_been_replaced` |
| A pause of the directory's leader discarded the staged table of a responsive client, and so a restore. | The pause counted as the client's silence. | After a round that is twice as long as usual, the timeouts start again. | `a_pause_of_the_directory_discards_no_staged_table` |

# An idle client lost a cluster whose nodes were all replaced

**Found by** a model that had not written the code, testing the operator's tools.

**Symptom.** Three nodes were replaced one at a time while a connected client sent nothing, and its next query got `Unavailable`.

**Cause.** A client learned of new nodes only from the nodes that it knew.

**Fix.** When no known node answers, the client reads its cluster file again, and asks the nodes that are new in it. It keeps its token and its
certificate authority. It thus reaches the cluster whenever a new client with that file would.

**Rejected.** With polling, every idle client would keep a connection open, and a gateway would keep presenting revoked tokens.

**Test.** `an_idle_client_outlives_every_node_that_it_has_used` in `repair/membership.rs`.

**Cost.** A client reads the file about once a second during a total outage.

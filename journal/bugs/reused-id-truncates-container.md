# A rebuilt table log took a reused append id for a retry

**Found by** a model that had not written the code, testing the operator's tools.

**Symptom.** With a `version_retention` of 48 hours, an id was used again after 25.5 hours, as it may be. The table's log then lost its disks.
`cluster recover` deleted 90 acknowledged rows of an intact container, and did not name it.

**Cause.** The same id in a later container counts as proof of a [lost early seal](306-recovery-loses-append-ids.md). Only collected versions were
exempt, and the container still had the id, since its clock lags by up to an hour after each change of leader.

**Fix.** With a retention above 12.5 hours, appends that are older than that by the container's clock are exempt too.

**Limits.** Both need such a retention. A clock that lags by over 12.5 hours, after 13 or more changes of leader in an idle day, still hides the
age. And a recovery more than 12.5 hours after a lost early seal keeps both copies of a retried append. A container does not store which of its
versions are published, which would settle both; that needs a new format.

**Test.** `an_append_whose_id_may_have_been_reused_is_below_every_inferred_seal` checks the state only. The whole scenario needs ten nodes whose
clocks jump, and is not in the suite.

**Cost.** None.

# An append got `Conflict` if its container expired during the upload

**Found by** a model that had not written the code, testing the core.

**Symptom.** Two replicas paused for longer than the table's retention, while a streaming append was idle. Its commit then failed with `Conflict`.

**Cause.** The container had been sealed early and had expired before it learned of the seal, so it took the commit.
[An earlier fix](reorganization-of-expired-container.md) reported that as a conflict, also for appends.

**Fix.** An append gets `VersionExpired`, as from a deleted container, on which the client sends it to the successor.

**Test.** `an_append_continues_after_its_container_was_sealed_early_and_has_expired`, which fails without the fix.

**Cost.** None.

# The load avoided a primary with a relaxed synchronous_commit

Found by an independent tester (a model) of existing clusters. The fix of load-connection-commit-level.md caused it.

**Symptom.** A failover tool set `synchronous_commit = local` on an isolated primary. An application lost 92 of 92 commits, and the
trial gave `zero_loss`.

**Cause.** Every new load connection refused the weaker level, and the withheld writes counted as offered to an unreachable database.

**Fix.** A weaker level fails set-up, but is accepted once the load has started. The limit on abandoned commits does not apply to such a
session. Writes that any other permanent refusal of a connection withholds, such as MySQL's of `sql_log_bin`, count as dropped by
the harness, which leads to `under_load`. The first case now loses 923 writes.

**Cost.** One more query per connection during set-up.

**Tests.** `PostgresqlDialectTest`: `loadContinuesAtAWeakerCommitLevelAfterSetup` and `abandonedCommitsLeaveConnectionsForTheRead`.
`SlotCountersTest`: `startOfTheLoadEndsTheSetupOfTheClient` and `slotsAreDroppedWhileTheHarnessRefusesThePrimary`. All failed
without the fix.

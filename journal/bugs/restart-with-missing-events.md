# Missing events hid a restart without a step

**Found by** a reading of the rules (by a model).

**How it showed.** Without a worker's ack events, a primary that restarted by itself and served between two polls left the bounds equal.

**Cause.** `events_missing` only affected restart steps and hooks. It had no time, so it also affected rounds whose events had arrived.

**Fix.** A node that replies after its exit, or exits twice, has restarted too. Only rounds that end after the last transfer are affected.

**Tests.** `MissingEventsTest` and `PrimaryRulesTest.withoutEventsOnlyAReplyAfterItsOwnExitShowsARestart`.

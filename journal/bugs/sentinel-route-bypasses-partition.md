# Under one Sentinel, replication bypassed a lasting link fault

**Found by** an independent tester (a model) of the counts.

**Symptom.** One replica was cut off from all nodes, and two primaries were killed in turn: `zero_loss`, where three Sentinels lost 2,665
writes. A replica that restarted during a partition did the same from round 2 on. Conversely, a stall of only the Sentinel's link to a
new primary lost 442 writes, where three Sentinels lost none.

**Cause.** A Sentinel points the replicas at its own proxy route to the new primary. A rule between two nodes misses that route, and a rule
between the Sentinel and the node hits it. Only steps between nodes that began after a failover were refused.

**Fix.** The restart is fixed by [storing the restored route](sentinel-route-returns-at-restart.md). Within a round, a proxy cannot tell
a replica's connection from the Sentinel's, so the other schedules cannot run as stated. They are refused before any trial, and the message
names `sentinel-quorum`, which runs them. That covers a link fault that lasts from one failover to a step that may cause another, and a
fault of the Sentinel's link to what may be the new primary.

An independent tester (a model) of this fix timed the second kill with `trigger: promotion`, which passed the check and gave `zero_loss` for a loss
of 2,530. Triggers and offsets now count as waits; three cases of `triggerOfAStepCanFollowTheFailover` failed without that.
Another tester got past the check with a short `duration` and `duration_from: promotion`. Such an effect now counts as lasting until the failover
(`shortDurationFromThePromotionIncludesTheFailover`, which failed without that).

**Rejected.** Repointing the replicas at once: a cut-off replica can catch up before that. Refusing every link fault that outlasts a failover:
presets have them, and without a second failover the route changes no count.

**Cost.** Such schedules need three Sentinels. Presets are accepted as before.

**Limit.** The check reads the schedule. It does not see a failover that a hook or a harness fault causes.

**Test.** `SentinelFaultsTest.refusesALinkFaultThatTheSentinelsRouteDistortsBeforeASecondFailure`; its seven refusals failed without the fix.

# A varied round's own link delay outlasted `failover.deadline`

**Found by** an independent tester (a model) of the connectors.

**Symptom.** Round 1 of PostgreSQL's `graceful-shutdown` with seed 1531072840 was `fault_missed`: the trigger of its last `heal` did not fire. It repeated with
`failover.detection_timeout=5s`. With the default, the promotion came 22 s into the 30 s wait in one run, so the result depends on the machine's load.

**Cause.** The round delays the manager's links by up to 4% of the detection timeout, and kills the manager. A SQL failover takes about 150 round trips.
The default deadline allows for those only under `conditions.link_latency`.

**Fix.** A trigger that needs a promotion also waits for 300 times an active `link-delay` on the manager, at most four more deadlines. The case is now `zero_loss`.
A larger default deadline was rejected, because it would change the settings of every varied campaign.

**Cost.** Such a round without any promotion takes that much longer.

**Test.** `TriggersTest.promotionTriggerAllowsForTheManagersLinkDelay` failed without the fix.

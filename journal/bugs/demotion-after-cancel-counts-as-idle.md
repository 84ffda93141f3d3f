# Patroni's demotion right after a cancelled commit counted as an idle primary

Fixed in 0.4.0 by [admission probes](../admission-probes.md). The rest describes 0.3.0.

**Found by** an independent tester (a model) of the connectors, in one `split-brain` round.

**Symptom.** The round had the reason "no write was seen to reach the primary", although the acks lasted until the step. Eight further real rounds did not repeat it, so
the cause below comes from virtual time, and is not proven for that round.

**Cause.** That reason also covers idle time after the step. Patroni may stop a primary whose commits wait. An ack after a cancel ended that state until the next query saw
a waiting commit, and a demotion in between looked like a primary without load.

**Failed attempt.** The demotion stayed possible until a second sample had acks. An independent tester (a model) of that change got a false `zero_loss` under
Sentinel in 5 of 5 runs: after one sample with acks, the primary stopped replying for 5 s. The change was undone, and that case is `insufficient_acks` again.
A time limit on the allowance is untried.

**Test.** `DemotedPrimaryTest.demotionAfterCancelledCommitsIsNoIdleTime` is the expected failure of `demotion-after-cancel`.

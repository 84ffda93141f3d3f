# Patroni's demotion right after a cancelled commit counted as an idle primary

**Found by** an independent tester (a model) of the connectors, in one `split-brain` round.

**Symptom.** The round had the reason "no write was seen to reach the primary", although the acks lasted until the step. Eight further real rounds did not repeat it, so
the cause below comes from virtual time, and is not proven for that round.

**Cause.** That reason also covers idle time after the step. Patroni may stop a primary whose commits wait. An ack after a cancel ended that state until the next query saw
a waiting commit, and a demotion in between looked like a primary without load.

**Fix.** The demotion stays possible until a second sample has acks. A primary that still replies, or one under the built-in manager, needs load as before.

**Test.** `DemotedPrimaryTest` failed without the fix, for demotions within 300 ms of one sample.

# A capture ignored a stopped replica that Sentinel lists

**Finder.** An independent tester (a model) of the connectors, on `779ac274`.

**Symptom.** A fourth replica that cannot be promoted was down during the capture. It later confirmed 50 writes that the failover lost, and the answer was `yes`.

**Cause.** Each captured replica had to be in Sentinel's list, but not the converse.

**Fix.** Any other entry rules out a `yes`. Sentinel never forgets a replica, so the message names `SENTINEL RESET`.

**Test.** `CapturedFactsTest.stoppedReplicaThatOnlySentinelListsRulesOutAYes`.

**Later.** A second tester (a model) found that the first fix missed a stopped replica with `replica-announced no`, which `SENTINEL REPLICAS` omits. `num-slaves` is compared too (`unannouncedReplicaThatOnlySentinelCountsRulesOutAYes`).

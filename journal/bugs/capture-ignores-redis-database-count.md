# A capture ignored Redis's `databases`

**Finder.** An independent tester (a model) of the connectors, on `779ac274`.

**Symptom.** Replicas with `databases 1` confirmed writes to database 3 and put them into database 0. All 55 were unreadable after the failover, and the answer was `yes`.

**Cause.** The load uses database 0, and nothing compared the nodes.

**Fix.** Different counts rule out a `yes`, also after a restart. So does `unexpected_error_replies`, which shows any replicated command that a replica rejected.

**Test.** `CapturedFactsTest.differentDatabaseCountsRuleOutAYes` and `statusThatIsNotKnownToBeHarmlessRulesOutAYes` (Redis).

# A file's `server_id` was never compared

**Finder.** An independent tester (a model) of the connectors, on `779ac274`.

**Symptom.** A replica's file had the primary's ID. After a restart it confirmed and discarded that node's writes: 50 of 60 were lost, and the answer was `yes`.

**Cause.** A trial assigns its own IDs, so the capture omitted them, and only the running IDs were compared.

**Fix.** The capture has each ID and its origin, and `ServerIds` finds duplicates after a restart. A file that several nodes list counts only for an ID that was set at run time. An ID that merely differs from the running one is accepted, because users list their files in the order of before the last failover.

**Test.** `CapturedFactsTest.serverIdThatARestartDuplicatesRulesOutAYes` and `persistedServerIdThatDiffersRulesOutAYes`.

**Later.** A second tester (a model) found that the first fix trusted the running ID if a node's only file had lost its line. That node now gets the default, 1 (`serverIdThatANodesOnlyFileHasLostRulesOutAYes`).

# Undisturbed rounds had wider bounds than their evidence needed

| Found by | How it showed | Cause | Fix |
|---|---|---|---|
| A trial on Redis | 1,235 to 2,100 in 3 of 5 rounds that kill the successor and restart the old primary | The workers saw the restart's acks before a poll did, so they seemed to overlap the successor | A confirmed exit ends a role. The same trial is exact in 5 of 5 rounds |
| Simulation seed 894,762 | 17 to 365 for 17 | A primary that the controller could not reach served new connections, and was killed before its next reply | `ElectionQuorum`: the kill found its process, and the other nodes' terms rule out a second election |

The first version of the second fix lacked the kill, and so excused the acks of a dead primary that had restarted without a step. Three existing tests caught that.

The review also found the opposite error: an exit before a node's restart ended the role of its next process. It no longer does.

A range remains where a primary acknowledged writes and died before it could be read, as one that is killed at its first ack. Its rows no longer exist, so no
evidence gives the count. [verified-primaries.md](../verified-primaries.md) has the options.

**Tests.** `SuccessorRulesTest.acksAfterItsConfirmedExitDoNotOverlapASuccessor`, `termsOfAQuorumRuleOutAnElectionOfASilentPrimary` and `exitBeforeItsRestartDoesNotEndASilentSuccessor`.

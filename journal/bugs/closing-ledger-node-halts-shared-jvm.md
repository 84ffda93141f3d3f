# An attempt that ended during a disk stall halted all three shared ledger JVMs

**Found by:** a review of the code (by a model), and reproduced by an independent tester (a model) of the fleet.

**Symptom.** The fsyncs of the ledger stalled for 15 s, and SIGINT ended one of two attempts meanwhile. All three JVMs exited. The other attempt
lost its majority and its two finished rounds.

**Cause.** Closing a node failed if its writer needed more than 10 s, which halted the host. After 20 s, the agent would have killed it.

**Fix.** A node whose event loop has ended cannot vote, so it waits for its disk without a timeout. The agent pings a host that is closing a node, and
kills it only if a ping takes more than 10 s.

**Rejected.** Reporting the exit before the writer has ended. The node's next incarnation would then share its file with a pending write.

**Cost.** Stopping an attempt takes as long as the stall. A host that was stopped by a signal is still killed to end one of its nodes.

**Tests.** `LedgerSocketTest.closeOutlastsAStalledDisk`, `RoleHostTest.answersAPingWithoutEndingAnInstance`. The agent's side has no test in CI, because it
needs a stall of over 20 s. In one real run with a stall of 35 s, all three JVMs survived.

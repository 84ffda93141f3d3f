# A ledger node on a full disk was never replaced

**Found by** a review of the code (by a model), and reproduced by a developer (a model).

**Symptom.** A trial ran on five agents, each with its own ext4 file system. One ledger node's disk was filled, and 25 s later another one's agent was killed. The first node had kept its
machine although one was free. The load then stood still for three minutes, until the run was stopped.

**Cause.** Only a silent agent made a node count as lost. A node on a full disk keeps running, sends heartbeats and retries its write, so it even counted towards the majority that a replacement needs.
A node in a crash loop, as after read errors, stayed on its machine too.

**Fix.** `LedgerNodeHealth` counts a node as failed while its agent is silent, reports a full disk, or reports a crash loop from which the node has not recovered. After the same 4 s it is replaced.
A node on a full disk is no part of the majority for another node's replacement. Its agent cannot store the new plan and goes on reporting the former node, so the coordinator omits that from its polls.

The same trial now replaces the node, outlasts the second loss, and has six rounds of `zero_loss`.

**Not covered.** A disk that has free space and only stalls or fails its writes. The agent cannot see that, and the node keeps its machine.

**Tests.** `LedgerReplacementTest`: `replacesARunningNodeOnlyIfItsDiskStaysFull`, `nodeWithAFullDiskIsNoPartOfTheMajorityForAReplacement` and `replacesANodeInACrashLoopUnlessItHasRecovered`
fail without the fix. `omitsAReplacedNodeThatItsAgentStillReports` tests a new method.

**Cost.** A disk that is full for 2 s can cause a catch-up on another machine.

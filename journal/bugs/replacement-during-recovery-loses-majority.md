# Replacing a ledger node while another recovered destroyed the majority

**Found by:** a review of the code (by a model), and reproduced by an independent tester (a model) of the fleet.

**Symptom.** `ledger-2` restarted while the machine of `ledger-3` paused for 16 s. The coordinator replaced `ledger-3`. Both nodes then waited for two
peers in service, and the attempt kept no round. Without a spare machine, it was `zero_loss`.

**Cause.** The coordinator counted running processes in a poll that could be 5 s old. A restarted node runs while it recovers.

**Fix.** Directly before it changes the plan, the coordinator has the agents ask the nodes whether a majority is in service without the one to replace.

**Rejected.** Reporting a restarted node as ready only once it is in service. Readiness also decides when link faults apply to a process, and when a
restart step has ended.

**Cost.** One probe per replacement. While it fails, each poll of that attempt takes 8 s longer. A node that restarts after the probe is still a second
failure during the catch-up.

**Tests.** `LedgerSocketTest.probeCountsNoExcludedNode`, `SpareMachineTest`.

# Two runs injected faults into one cluster

**Found by:** an independent tester (a model) of users' applications and existing clusters.

**Symptom.** Two runs on one machine, one with `localhost` and one with `127.0.0.1`, ran their fault hooks at the same time. The manual admitted the same for other accounts and machines.

**Cause.** The lock was named after the account and the text of all addresses, and no run looked at the nodes.

**Fix.** There is a lock for each name and resolved address of each node, shared by all accounts. With the locks held, the owner asks the nodes for sessions of lossmeter that stay active.
A new run is then refused, because a waiting one would start in the other's gap between two attempts. A run that has had an attempt waits instead, because the load may come from its own lost machine.

**Cost.** One query per node before each attempt, which takes a second on Redis. A run on another machine could still start while no load was visible, until [a marker](two-runs-one-cluster.md) closed that gap.

**Test.** `ClusterOwnerTest.lockCoversEveryNameOfANode` and `attemptOfAnotherMachineIsVisibleOnTheNodes`, and `ClusterOwnersTest.visibleLoadRefusesANewRunAndDelaysARunningOne`.

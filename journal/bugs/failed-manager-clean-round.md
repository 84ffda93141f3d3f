# A round was clean although the failover manager had failed

**Found by** a reading of the rules (by a model), and then on Redis.

**How it showed.** The manager was stopped without a step, or the replicas refused its commands. The dead primary returned with its
writes, and the round was `zero_loss`. With a working manager it lost 429 writes.

**Cause.** Only database nodes counted as unplanned faults, and failed commands only explained `no_primary`.

**Fix.** An exited or stopped failover tool, or commands that kept failing, give `unplanned_database_fault`. So do missing events of the manager,
unless another node was promoted within the deadline. Such a round is excluded and not unresolved, because its own count is exact.

**Test.** `ManagerFailureRuleTest`.

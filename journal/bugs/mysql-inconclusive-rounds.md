# Suspected needless inconclusive rounds on MySQL and MariaDB

**Found by** a reading of the journal (by a model). No suspicion showed a defect.

**The safe defaults.** An earlier build had 11 inconclusive rounds of 114. We ran three varied rounds of each of 20 presets on both
servers, with 4 clients at 50 writes/s and two trials at a time on four cores. Of 120 rounds, 107 were `zero_loss`. Ten MariaDB rounds
lost writes to a cancelled commit or a dropped relay log. No step missed its effect. Three MySQL rounds had `insufficient_acks` while
tests and builds ran on the same cores, and their reruns were `zero_loss`.

**`load.rate: auto`.** It once chose 234 writes/s for a MariaDB that acknowledged 218 of 1,400 offered. Four default trials on four cores
(three of MariaDB, one of them with 400 clients) each chose 133 and were `zero_loss`. The search chooses 234 only after 352 was
sustained, so 218 was probably the throughput under overload. The original 32-core run was not repeated.

**One write per commit.** The oracle's generated scenarios batch these servers' commits to avoid such rounds, so they never checked
the default. `OracleTrialTest.countsExactlyWithOneWritePerCommit` now does, and found no violation.

# `disk-full` blocked the built-in manager's fence on MariaDB

**Found by** an independent tester (a model) of the servers.

**Symptom.** With safe settings and a full disk for 8 s, one trial ended with `restore_failed`, and another with `multiple_primaries`.

**Cause.** A fence stores its term in an Aria table, and locks the load's account in another. If Aria's log needed a new page, the write was refused, and the server slept for 60 s
before it tried again. Both trials' logs show that wait. In one, the former primary kept `read_only = OFF` beyond the deadline. In the other, the wait took 43 s of the restore's 126 s,
and left a minute of rows to copy while commits were slow. Why they were slow is unknown; the machine was busy. The fence's lock timeouts last only while the disk is full.

**Fix.** Under the built-in manager, `disk-full` spares Aria's log and the table `node_control`, as it spares the agent's own files. The binary log, InnoDB's files and all other tables are still refused.

**Rejected.** The term must survive a power cut, so it cannot stay in memory.

**Reruns.** In two trials of three rounds each, every fence and restore completed. `damaged_node` remains, and is [the server's own](leads-of-the-servers-tester.md).

**Cost.** A user's Aria table is not blocked by its log, although its commit still waits for the binary log.

**Test.** `MysqlFenceTest.fullDiskDoesNotBlockAFence` failed without the fix.

# Reordered commits looked like damage on a replica that had stopped

**Found by** an independent tester (a model) of the [check before a restore](replica-damage-erased-by-restore.md), by reading it. Real trials did not reproduce it; a unit test does. It was in no release.

**Symptom.** An application with a thread pool commits a client's writes out of order. A replica that stopped between two such commits, and had every required probe, would be reported as `damaged_node`.

**Cause.** A gap in an application's rows counted on any node with all required probes. The required rows were answered before the fault's marker, but they can follow the last of those probes in the log.

**Fix.** A gap in the current round's rows counts only on the faulted primary, which acknowledged them, or on a node that has a probe from after the marker. A gap in earlier rounds counts as before.

**Limit.** Two cases still looked like damage, until [this rule was replaced](application-commit-order.md).

**Cost.** A gap in the current round is not reported on a replica that stopped before the marker.

**Test.** `SharedHistoryTest.logThatEndsBetweenReorderedCommitsIsNotDamaged`.

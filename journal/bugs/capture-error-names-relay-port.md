# `capture` blamed an unknown port for an unreachable MySQL node

**Found by** an independent tester (a model) of the manual.

**Symptom.** For a refused connection, the message named a random loopback port and a closed socket.

**Cause.** The capture connected through the relay that applies link faults.

**Fix.** It connects to the node's own address.

**Cost.** None.

**Test.** The MySQL adapter's `CapturedFactsTest.unreachableNodeIsNamedByItsOwnAddress`.

# A MySQL demotion acknowledged an application's writes without a replica

**Found by** an independent tester (a model) of applications and failover tools.

**Symptom.** On safe semi-sync MySQL, `examples/application/payments.pl` lost 302 writes in three rounds of `one-way-partition`. On MariaDB it lost
21.

**Cause.** A demotion closes the load's connections, disables semi-sync and then sets `read_only`. Only the probes stayed away in between, because
they read `node_control.draining`. Any other client logged in again, saw `read_only=0`, and got acks that waited for no replica.

**Fix.** The server refuses the load's account from before the kill until `read_only` is set: MySQL by `offline_mode`, and MariaDB by locking the
account. The probes read only `read_only`. [Server-side fences](../server-side-fences.md) has the alternatives.

**Cost.** Two more statements in a demotion and one in a promotion. A client that connects during a demotion gets an error.

**Tests.** `MysqlFenceTest.demotionAcknowledgesNoWriteOfAClientThatReconnects` and `restartEndsTheRefusalOfAnInterruptedDemotion`.

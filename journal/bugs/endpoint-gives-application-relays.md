# Behind an endpoint, an application got one relay for each node

**Found by** an independent tester (a model) of applications and failover tools.

**Symptom.** With `database.endpoint` and a link fault, the example application took the three addresses for nodes, and reported one that identified
none. The loss bounds were 1,953 to 11,816.

**Cause.** A set merged the endpoint's copies only if they were equal, and each relay has its own port.

**Fix.** With an endpoint, only the first peer's route is resolved.

**Tests.** `ApplicationLauncherTest`.

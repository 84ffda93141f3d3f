# Behind a TCP proxy, the load took every connection

**Found by:** an independent tester (a model) of users' applications and existing clusters.

**Symptom.** With 60 clients, `max_connections = 40` and HAProxy as the endpoint, 327 of 373 logins of another application were refused over three minutes.

**Cause.** The check of the connection limits took every endpoint for a pooler.

**Fix.** On PostgreSQL, a limit that is too low is accepted only if two connections to the endpoint share or change their backends. That also covers a pooler in
session mode, which its handshake would not reveal. On MySQL and MariaDB the check always applies, because each load session holds a named lock and so pins its backend.

**Cost.** Set-up refuses more configurations. It cannot see a pooler's pool size.

**Test.** `AttachedClusterCheckTest.connectionLimitAppliesUnlessTheEndpointSharesSessions` and `AttachedSafetyTest.setupCoversTheEndpointAndAToggledSourceFlag`.

# The probes' retries made an application's acks those of an unobserved primary

**Found by** an independent tester (a model) of the connectors.

**Symptom.** On an existing cluster with `load.retries` and an application, a safe failover was `unread_primary`, with the bounds 0 to 1,152.

**Cause.** An application's acks name no process. With retries, any such origin may have reached a restarted server, although `load.retries` concerns
only the probes.

**Fix.** That exception applies only to an origin that has a probe's ack.

**Tests.** `UnobservedPrimariesTest.probesRetriesDoNotDateAnApplicationsAck`.

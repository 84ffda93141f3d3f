# Reconnects to a paused MySQL server got the load's host blocked

**Found by** an independent tester (a model), as a lead.

**Symptom.** A hook paused an existing primary for 15 s under 200 clients. After it resumed, it refused their host until its host
cache was flushed, and the trial was inconclusive. This needs name resolution, which is the default, and an address other than loopback.

**Cause.** The kernel accepted every reconnect and cancel. The server counted each abandoned handshake toward `max_connect_errors`.

**Fix.** The processes share a limit of 36 unanswered handshakes per node. Each then waits for one probe connection, which ends as soon
as the node answers or is unreachable. The same trial left 36 errors and was `zero_loss`.

**Limit.** A probe is abandoned after two minutes, so a pause of about 40 minutes still reaches the default of 100 with two workers.

**Test.** `MysqlConnectorTest`.

# Reconnects to a paused MySQL server got the load's host blocked (narrowed, still open)

**Found by** an independent tester (a model), as a lead.

**Symptom.** A hook paused an existing primary for 15 s under 200 clients. After it resumed, it refused their host until its host
cache was flushed, and the trial was inconclusive. This needs name resolution, which is the default, and an address other than loopback.

**Cause.** The kernel accepted every reconnect and cancel. The server counted each abandoned handshake toward `max_connect_errors`.

**Fix.** The processes share a limit of 36 unanswered handshakes per node. Each then waits for probe connections, which end as soon
as the node answers or is unreachable. The same trial left 36 errors and was `zero_loss`.

**What remains** (`long-pause-blocks-host`). Each process starts a probe per second, because a single one
[hid a second primary](bug-handshake-probe-hides-primary.md). Probes are abandoned after two minutes and at the trial's end, so by calculation a pause
that outlasts either can still reach the default of 100. Only a new connection distinguishes a paused server from one that has returned.

**Test.** `MysqlConnectorTest`.

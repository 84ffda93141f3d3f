# Connections from other machines outlasted a power cut's flag

**Found by:** a reading of the code (by a model). The workers' half was a known issue of 0.4.0.

**Symptom.** Only the target's machine can read the flag, and SIGSTOP follows it by up to 26 ms. A remote worker kept sending in that time, so a server that waits for no replica lost writes
that a real cut would never have acknowledged. By the same reading, a remote replica kept receiving, because a link's proxy is on the side that dials. That could hide a loss.

**Fix.** The target's agent runs an ingress proxy for remote workers, and one for remote link proxies. After the flag, the first passes no request but every reply, as a local worker does. The second passes no byte from the target.
Both are needed: with the first alone, replication would catch up while no write arrives.

| Rejected | Why |
|---|---|
| Send the scheduled instant to the workers' machines | It is only as exact as the clocks, and delays every cut by 200 ms, which defeats `trigger: ack` |
| End all traffic at the SIGSTOP | PostgreSQL sends only synced WAL, so its replication would still end at the flag |
| A proxy in every trial with a power cut | A write that waits for a replica is as safe after the flag as before it, so the hop would buy nothing |

**Cost.** One more hop for those connections, on the agent's one proxy thread. It applies only to a trial on several machines with a power cut, and with async replication, a fallback timeout or a
`change-setting` step. The highest rate through that proxy was not measured.

**Test.** `IngressProxyTest`, `IngressProxiesTest` and `ServerPowerCutTest.remoteClientGetsNoReplyAfterTheFlag`. The last was expected to fail, and dialed the server's own port as a stand-in for a
remote worker. No worker does that now, so it runs a real one on another agent.
Its first version was invalid (`multiple_primaries`): the test clears the flag early, which now also silences the heartbeats, and its detection timeout expired before the step.

A remainder was [fixed later](delayed-bytes-outlast-remote-cut.md).

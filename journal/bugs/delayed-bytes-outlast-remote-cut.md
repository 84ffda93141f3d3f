# A remote replica got delayed bytes after a power cut

**Found by:** a tester (a model) of the [ingress proxies](remote-worker-after-cut.md).

**Symptom.** After a `link-delay`, a replica on another machine went on receiving the delayed bytes from the flag until the controller had silenced the link. It lost fewer writes than a replica on the target's machine.

**Cause.** A link's proxy is on the side that dials, and held the bytes of both directions. Only the target's machine can read the flag. The same held for a bandwidth limit, packet loss and the latency between sites, and for semi-sync, which had no ingress proxy.

**Fix.** Each remote peer has its own ingress proxy. It and the peer's link proxy each emulate the direction whose sender is on their own machine, so every held byte is behind its sender's flag.
A trial with a power cut now also gets these proxies if one link can be slower than another.

Moving the whole link to the target's machine was rejected: a replica can be the target too, and its delayed acks would then outlast its cut.

**Measured.** Six async rounds each, at 1,000 writes a second with a delay of 100 ms, so about 100 writes should be lost. All agents ran on one host.

| Placement | Writes lost in a round |
|---|--:|
| One agent | 89 to 105 |
| Three agents, before | 23 to 88 |
| Three agents, after | 88 to 107 |

**Cost.** One port for each remote link, instead of one for each node. Replication between machines has one more hop in semi-sync trials that have both a power cut and a delay, which includes the varied presets.

**Test.** `IngressProxyTest.remoteReplicaGetsNoDelayedByteAfterTheFlag`, which was expected to fail, `onlyTheSendersMachineDelaysAByte` and `IngressProxiesTest`.

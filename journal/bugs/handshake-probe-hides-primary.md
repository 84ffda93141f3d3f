# A hung handshake probe hid a second primary

**Found by** an independent tester (a model) of the fix 033d62a7. No release had it.

**Symptom.** An existing MariaDB primary was silent for 27 s, and then answered only new connections. It was writable beside its
successor, and the trial was `zero_loss`.

**Cause.** At the handshake limit, every connection waited for a single probe, which hung for two minutes. Nothing asked the node again.

**Fix.** A waiting caller starts another probe each second. Earlier probes stay open, so a server that resumes completes them and counts no
error. The same trial is `multiple_primaries`. A pause of 40 s under 60 clients left 36 aborted connections and was `zero_loss`.

**Rejected.** Exempting only the role polls would have kept the load away from a returned primary.

**Cost.** Up to 120 threads per process and silent node, and the known issue `long-pause-blocks-host`.

**Test.** `MysqlConnectorTest.hungProbeDoesNotPreventNewConnections`.

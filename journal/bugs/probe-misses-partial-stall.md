# A stall of only the load's connections is invisible (a stated limit)

**Found by** a reading of the manual's caveats (by a model), and reproduced by a developer (a model).

**Runs.** An existing MariaDB cluster had a proxy in front of its primary. A hook stopped both replicas' receivers, disabled semi-sync 2.5 s later, and killed the primary 20 ms after that. From 1 s before the demotion, the proxy dropped
the bytes of some connections whose commits were waiting. The admission probe's connection worked throughout.

| Stalled load connections | Verdict |
|---|---|
| 0 of 4 | `loss`, 14 writes |
| 3 of 4 | `loss`, 6 writes |
| 4 of 4 | `zero_loss` |

So a partial stall hides no loss, because one working connection observes the acks. In the last run the count is true, because no client got an ack, but the demotion was unsafe.

**Why no fix is possible.** Take the last run, and a safe one that only kills the primary. A server neither reads nor writes a session whose commit waits, so no traffic can test that connection, and a proxy answers TCP keepalives itself.
In both runs every commit has reached the server, so the proposed match of waiting sessions with the worker's connections succeeds. Every socket of lossmeter gets the same bytes, unless a probe falls into the 20 ms.
A rule that rejects one run rejects the other.

No step of lossmeter stalls connections in this way, and the clients replace them after `load.timeout`. [Guarantees](../../docs/guarantees.md#limits) states the limit.

**Test.** `AdmissionProbeTest.connectionThatDropsRepliesIsNoEvidenceOfLoad` is expected to fail.

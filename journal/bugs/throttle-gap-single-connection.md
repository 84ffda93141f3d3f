# The throttle does not cause the gaps of a single connection (refuted)

**Found by** a reading of the journal (by a model), and run by a developer (a model).

**Suspicion.** Near MySQL's connection limit, the [throttle](abandoned-commits-exhaust-mysql-connections.md) leaves a worker with one connection without a waiting commit, so that nobody observes an unsafe demotion.

**Runs.** On an existing MariaDB cluster with stopped receivers, a proxy measured for 8 s when no connected client had a commit waiting. Each worker had one connection, 10 writes a second and a `load.timeout` of 1 s.

| Workers | `max_connections` | Gaps (ms) | Total |
|--:|---|---|--:|
| 1 | 151, far from the throttle | 123 to 653, seven times | 1,774 |
| 1 | 60, in the throttle's range | 224 to 297, six times | 1,560 |
| 2 | 60 | 875, once | 875 |

The throttle admits one session per `load.timeout`, which is all that a single connection asks for. The gaps are the clients' own reconnects, as in an application with that timeout.

A hook that waited for such a gap, and then disabled semi-sync, got `zero_loss` in all three runs. That count is true: no client was there to get an ack. At a random instant, the demotion would have met a waiting client 78 to 89% of the time.

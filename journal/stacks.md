# Started Patroni and Sentinel stacks

## Problem

Measuring Patroni took 163 lines of scripts and settings, and was impossible through HAProxy. The only started Sentinel had
quorum 1 and no switchover.

## Decisions

The rejected options were not built, so they have no numbers. `docs/stacks.md` has the results.

| Question | Chosen | Rejected |
|---|---|---|
| Patroni double-forks PostgreSQL, which leaves the agent's process tree | Patroni is PID 1 of a PID namespace, as in its container images. An IPC namespace frees the shared memory | A subreaper needs another program. The PID file misses a server that is starting |
| How many HAProxy processes | One per worker, so `split-brain` separates them and `StepRules` knows each link from the names | With one, all clients are on one side, and `split-brain` silently becomes a weaker fault |
| Where etcd runs | Three nodes of their own, with client ports that the agent does not relay | Beside the servers: the packet filter cannot cut two processes of one node |
| Bootstrap | Our `initdb` and grants; Patroni adopts the directory | `post_bootstrap`: a login before it has run is a permanent set-up error |
| A team's `patroni.yml` | Flattened into the directives of `ConfigurationFormat`, with an allow list | A deep merge needs a second filter, digest and list of overrides, and would run unknown commands |
| Three Sentinels | The new value `sentinel-quorum` | Changing `sentinel`: namespaces have no delays, so existing `replica-lag` files would be refused |
| The oracle's node behind a router | The address in the server's own reply on the wire | A header from the worker would not be independent |

## Wrong guesses

- `ttl: 3` satisfies Patroni's rule for its timeouts, but with `retry_timeout: 1` version 3.0.2 never acquired the leader
  lock. The minimum is 6. Version 4.0.7 raises anything below 20 with only a warning, so that is refused.
- SIGTERM to the whole tree hung all three `rolling-restart` trials in a standby's smart shutdown. With SIGTERM to PID 1
  alone, all three finished.
- Set-up took an empty `synchronous_standby_names` for a conflict. Outside strict mode Patroni sets it a loop after the
  standby streams.
- The first twelve TLS trials each had 11 to 32 uncovered writes. HAProxy was suspected, but plain PostgreSQL failed too:
  the JDK calls `shutdownInput` at the end of a TLS stream, and `DriverSocket` lacked it.
- The paused leader was expected to take over every time. On 3.0.2 it did in 5 of 15 trials: async 2 of 3, synchronous 1 of
  3, strict 2 of 9. Its `_update_leader` for etcd 3 writes the leader key without a comparison, so the result presumably
  depends on whether the cached cluster is refreshed first. On three other versions it did in 0 of 8.
- "No wait without a replica" was blamed for losses of 4 and 8 writes in synchronous mode, where the server had logged as
  many cancelled commits. Acks after a cancel now take precedence.

## Open

- Once, Patroni 3.0.2 stopped logging right after its first promotion, lost its lock and stayed writable. Set-up failed after
  3 minutes. The cause is unknown.
- The namespaces' gateway sometimes closes one connection before relaying anything, with `epoll_ctl` error ENOENT on the
  console. The client reconnects.

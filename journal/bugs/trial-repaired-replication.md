# Replaced accounts and addresses repaired a broken cluster

Found by a comparison with hand-started clusters, and by reading the adapters (by a model).

**Symptom.** These files gave `zero_loss` in a trial:

| File | Hand-started cluster |
|---|---|
| A leftover `recovery_target_time` | The standbys confirmed 14 writes, and their promotion discarded all |
| `pg_hba` without a replication rule | No standby started |
| Redis with `requirepass` and no `masterauth`, or an ACL without `PSYNC` | No replica confirmed a write |
| A cascade | Nothing lost, but fewer replicas confirm than in the trial |

Found by reading: `wal_keep_size` beyond `max_slot_wal_keep_size`, raised `max_wal_senders`, equalized `max_connections`,
`include_if_exists` in a missing directory, `replicatefrom` with an unknown name, a Redis command that only some nodes rename,
and `appendfsync always` on a Redis node without a file.

**Cause.** A trial replaces addresses and accounts and raises limits, without checking that the user's own would work.

**Fix.** Each of these is now refused or runs as written. Redis ACL rules go to a short-lived server, which answers `ACL DRYRUN`
and `AUTH`; they travel over its socket, so no secret reaches a file. `pg_hba` is refused only if no address could replicate. A
cascade shows only if two replicas name different upstreams. Copies fall back to `--wal-method=fetch`, so two WAL senders suffice
for two standbys. An ACL or `pg_hba` file on another machine is not checked.

**Tests.** `ConfigurationInspectorTest`, `AccessRulesTest`, `RedisFilesTest`.

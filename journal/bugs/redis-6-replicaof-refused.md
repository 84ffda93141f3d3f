# Redis 6.2 had every replica's `redis.conf` refused

**Found by** an independent tester (a model) of the connectors.

**Symptom.** "replicaof is unknown to the installed server", also for the example file, although the server accepts the line.

**Cause.** A directive that a trial drops must be in the reply to `CONFIG GET *`, so that a typing error is refused. Redis 6.2 lists
`replicaof` only as `slaveof`, and does not list `cluster-config-file`. It lists the 35 other dropped directives that were checked.

**Fix.** Both count as known. **Cost.** None.

**Test.** `RedisFormatTest.knowsTheDirectivesThatRedis6DoesNotList`, which failed without the fix. CI has no Redis 6, so the tester's
case was run again on 6.2.

# Every MySQL and MariaDB node restarted read-only, whatever its file said

**Found by** a comparison with hand-started servers (by a model).

**Symptom.** Without `read_only` in its file, a restarted primary is writable beside its successor. The trial said `zero_loss`.

**Cause.** Every node got `read_only` and `skip_replica_start`.

**Fix.** A node that was the primary and was not demoted restarts writable unless its files set `read_only` or `offline_mode`.
On MariaDB it resumes its term's GTID domain. A replica resumes replication unless they set `skip_replica_start`. A restore still
starts a node read-only, and every fence and repoint stores that the node is no primary. `writable-restart.yaml` then lost at
least 400 writes on MySQL and 401 on MariaDB, in one run each.

**Tests.** `MysqlRestartTest`, `MysqlFileTrialTest.fileThatIsUnsafeInAnotherRoleLosesWrites`.

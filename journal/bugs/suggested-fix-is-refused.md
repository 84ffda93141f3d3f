# "Rerun with the fix" was refused

**Found by:** an independent tester (a model) of the servers. The last two cases were found while fixing it.

| Symptom | Cause | Fix |
|---|---|---|
| A trial with a `sentinel.conf` or `patroni.yml` got a command that exits with 2 | The fix replaced the failover tool by lossmeter's own, which reads no such file | A fix keeps the user's tool. The remedy remains as a sentence |
| So did async MySQL with `skip-log-bin` | The fix enabled semi-sync without the binary log | It includes `log_bin=binlog`, which `database.settings` now accepts with that one value |
| With two nodes, `failover.require_quorum=true` makes a trial refuse its fault | Nothing validated a fix | `Fix` loads each failover and load setting together with the trial's own, and omits a refused one |
| MariaDB's semi-sync files with `skip-log-bin` were not refused, and ran with a binary log that no report listed | `mariadbd --help` prints that option as `0`, not as unset | `0` is read as OFF |

A tester (a model) then found that the remaining settings were offered as a whole fix, and still lost writes under Sentinel. The report now says that loss can remain.

The report filters the overrides, and the diagnosis keeps them, so stored results are unchanged.

**Data on a tmpfs.** If an async server keeps its data on a tmpfs, the rerun with semi-sync was refused too. That refusal is right, because the fix alone would leave such a cluster unsafe, but a report has no access to the user's files.
Each adapter now records the tmpfs as a missing input, and one check refuses it if commits wait for a replica. The fix then begins with moving that data, and has no command until the files have changed.

**Test.** `FixTest`, the `skip-log-bin` cases of `SuggestedFixTest`, and one of `MysqlInspectionTest`. The case `redis-blank-primary` left `benchmarks/pasted_fixes.py`, because its only fix was another tool.

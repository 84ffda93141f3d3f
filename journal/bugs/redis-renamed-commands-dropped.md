# A disabled Redis command was dropped as isolation

Found by an independent tester (a model) of the connectors.

**Symptom.** `rename-command SUBSCRIBE ""` gave `zero_loss`, although plain Sentinels promote nothing with it. Disabled `PSYNC`,
and `rename-command SENTINEL` in `sentinel.conf`, passed as well.

**Cause.** Every renaming was dropped unless a list named its command, and so was every line of `sentinel.conf` that did not
begin with `sentinel`.

**Fix.** The default is reversed: a renamed command is disabled in the trial too. Only a command that the trial itself sends
keeps its name, and then the line is refused if replication, Sentinel or the load would fail with it. A Sentinel runs the other
lines of its file. Set-up compares each listed line with `CONFIG GET` on every node.

**Test.** `RedisFilesTest`.

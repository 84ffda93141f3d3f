# A closed session pool kept a connection

**Found by** a developer (a model), from one failure of `MysqlNodeUsageTest` on a loaded machine.

**Symptom.** A node still counted as in use a minute after its observer had closed.

**Cause.** A query that ran during `close`, such as the fallback monitor's poll, returned its connection to the pool afterwards. That
explains the failure, but the failed run recorded no process list to confirm it.

**Fix.** A closed pool closes each returned connection, at no cost.

**Test.** `SqlSessionPoolTest` failed without the fix.

# A health check kept a restarted owner from cleaning up

**Found by:** an independent tester (a model) of users' applications and existing clusters.

**Symptom.** With HAProxy checking a Redis cluster twice per second, the fault was still in place 150 s after the owner's restart, and nothing was logged.

**Cause.** Any new connection counted as a controller's poll.

**Fix.** Each poll of an attached node also sends `CLIENT GETREDIR`, and only that command's counter and the named load connections count. A waiting clean-up logs a warning.

**Cost.** One more command in the poll's round trip. Redis 6.2 counts no subcommands, so only the load is visible there.

**Test.** `RedisNodeUsageTest`.

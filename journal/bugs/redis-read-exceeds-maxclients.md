# A Redis read exceeded `maxclients`

**Found by:** an independent tester (a model) of the faster read, before its release.

**Symptom.** With `maxclients 50` and 16 clients, a round ended as `round_read_failed`: "max number of clients reached".

**Cause.** The faster read always opened 32 connections instead of 4, and failed if the server refused one.

**Fix.** Each read first asks the server for its free slots. It leaves one per load client for a reconnect, and takes at most half of the rest, but at least the earlier 4.
A thread whose further connection is refused reads over those that it has.

**Cost.** One more `INFO` per read. A server with few free slots is read over fewer connections, and so more slowly.

**Test.** `RedisRoundsTest.readsEachValueOfListsOfAnyLengthOnceWithinMaxclients`, which also checks that the server rejected no connection.

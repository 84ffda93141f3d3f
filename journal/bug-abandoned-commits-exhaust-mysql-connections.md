# Abandoned commits left a MySQL cluster deadlocked

Found by an independent tester (a model) of existing clusters.

**Symptom.** A replica was repointed 12 s after a promotion. The new primary had 149 load sessions under `max_connections=151`, so
neither the replica, the application nor the read could connect, even after lossmeter's exit.

**Cause.** MySQL keeps the session of a commit that waits for a replica, and each client reconnected after every `load.timeout`.
Started servers had only a higher limit.

**Fix.** `ConnectionReserve` applies to started and existing servers while semi-sync is active, a commit waits, and the load already
has a session per connection. Near the server's or the account's limit, it admits one session per `load.timeout`, so that a client
still observes the acks that disabling semi-sync releases. It admits none into the last 20 connections. The writes that this withholds
count as dropped by the harness, so they cannot support `zero_loss`.

**Cost.** One more query per connection, and up to four while a commit waits. A throttled load has fewer commits in flight to lose.
Clients must connect to be refused, so the limit can still be reached for a moment.

**Test.** `ConnectionReserveTest` failed without the fix.

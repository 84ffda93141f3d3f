# The required connection count of an existing MySQL was too low

Found by an independent tester (a model) of existing clusters.

**Symptom.** With 4 clients, `MAX_USER_CONNECTIONS` 8 or 10 passed the check, and set-up timed out after 3 minutes.

**Cause.** The check counted the clients, but not the 8 connections of a parallel read.

**Fix.** It counts the larger number, as PostgreSQL's does. A MariaDB trial with exactly the required 12 gave `zero_loss`.

**Cost.** A limit below 12 was refused, until [a later fix](mysql-budget-omits-setup-read.md) let the read wait for connections.

**Test.** `AttachedSetupTest.conflictOnOneReplicaIsRefusedBeforeAnyWrite` failed without the fix.

# A MariaDB cluster with a named connection could not be attached

**Found by** an independent tester (a model) of the MySQL adapter.

**Symptom.** Set-up failed after three minutes with "no row returned by: SHOW REPLICA STATUS".

**Cause.** That statement lists only MariaDB's unnamed connection. The wait for the applier used it too, so it would not have
waited. On both servers, only the first of several channels was checked.

**Fix.** Every channel is listed. Set-up checks those whose source is a node of the cluster, and a read waits for all.

**Test.** `AttachedSetupTest.readWaitsForTheApplierOfAPromotedNode`, with a named connection.

# An existing semi-sync cluster was reported as async

**Found by:** an independent tester (a model) of the connectors.

**Symptom.** With two rounds and `failover.toggle_semi_sync`, a MariaDB cluster with the source flag only on its primary was observed as async.

**Cause.** With several rounds the weakest node decides, and an attached replica's flag was taken as it is.

**Fix.** Under that setting, each node that has the plugin is judged with the primary's flag. The check after each restore reads it from the new primary, so a tool that does not enable it ends the rounds.

**Cost.** None.

**Test.** `AttachedSafetyTest.setupCoversTheEndpointAndAToggledSourceFlag`.

# The MHA recipe promoted a replica whose applier had stopped

**Found by** a comparison with MHA's source (by a model).

**Symptom.** If the latest replica's applier stopped with an error, the script promoted it and deleted its relay log. Confirmed writes were lost, where MHA promotes no node, so the answer was a false `no`.

**Cause.** The wait for the relay log took a stopped applier for a finished one.

**Fix.** That fails the failover, which the script repeats each second.

**Cost.** The recipe has a new digest.

**Test.** `FailoverToolTest.mhaScriptPromotesNoReplicaWhoseApplierHasStoppedWithABacklog`.

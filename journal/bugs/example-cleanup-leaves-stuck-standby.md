# The example's clean-up left a standby that no longer replicated

**Found by** a developer (a model), who ran the example hooks on Patroni beside another application.

**Symptom.** After one round of `one-way-partition`, the leader changed twice. A diverged standby then waited for WAL that never came, for over three minutes, although the `cleanup_hook` had succeeded.

**Cause.** Patroni overlooks such a standby. The example's restore rebuilds it, but a trial's last round has no restore, and the clean-up only started the servers.

**Fix.** The clean-up waits for a leader, rebuilds the standbys that do not stream, and waits for them. On that same cluster it took 24 s, and both standbys streamed afterwards.

**Cost.** A rebuild that takes over two minutes fails the clean-up, which stops the campaign.

**Test.** `ExampleHookTest.rebuildsOnlyTheStuckStandby`, on a fake cluster.

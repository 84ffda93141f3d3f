# The example's clean-up rebuilt healthy standbys whose hosts had names

**Found by** an independent tester (a model) of the [fix for stuck standbys](example-cleanup-leaves-stuck-standby.md), which brought the restore's mistake into the clean-up.

**Symptom.** With the manual's host names, the clean-up ran `patronictl reinit --force` on both healthy standbys at once, so the primary had the only copy. It then ran until its timeout.

**Cause.** The hook compared a host with `client_addr`, which is always an IP address. It also took every standby for stuck if the primary's API did not reply, or if the leader had changed.

**Fix.** The hook resolves each host to its member, and looks for that name among the streaming connections. It asks for the leader in each poll, and a failed query counts as unknown.
It rebuilds one standby at a time, after the leader and the stuck members have been the same for 20 s. On a real Patroni cluster with host names, the clean-up rebuilt nothing.
With one standby cut off, it rebuilt only that one, and took 118 s on a busy machine, close to its 2-minute timeout. Why that rebuild was slow was not examined.

**Cost.** The restore now waits for its rebuilds, and two stuck standbys take 20 s and one rebuild longer. A host that resolves to no member's address makes the hook wait until its timeout, with a message.

**Test.** `ExampleHookTest` runs the hook on a fake cluster. Nine of its ten cases fail with the former hook.

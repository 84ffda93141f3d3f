# An account that overrides `read_only` broke a demoted primary's replication

**Found by** an independent tester (a model) of the connectors, in one run.

**Symptom.** In a switchover of an existing MariaDB cluster, the load kept writing to the demoted node. The trial reported 3,488 lost writes,
and that node's replication broke.

**Cause.** The manual forbids such an account, but set-up did not check it. A session cannot give up the privilege.

**Fix.** Before any write, set-up starts an empty read-write transaction on each read-only node, and refuses the account if that succeeds.
This also covers roles. [`super_read_only`](super-read-only-hides-privilege.md) needed a second check.

**Cost.** Such an account is also refused for faults that demote no node.

**Test.** `AttachedSetupTest.accountThatOverridesReadOnlyIsRefusedBeforeAnyWrite` failed without the fix on both servers. The other tests
attached as the administrator, and now use the documented grants and `PROCESS`. The tester's switchover was not kept as a script.

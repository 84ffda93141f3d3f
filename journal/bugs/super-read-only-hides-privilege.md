# `super_read_only` hid that an account overrides `read_only`

**Found by** an independent tester (a model) of the connectors.

**Symptom.** An existing MySQL had `super_read_only` on its replicas, and its switchover demoted with `read_only` alone. Set-up accepted an
account with `ALL`, whose load left about 3,500 errant transactions on the demoted node and a false `loss`.

**Cause.** [The check](account-overrides-read-only.md) took a replica's refusal as proof, but `super_read_only` refuses every account.

**Fix.** Set-up also reads `SHOW GRANTS`, which includes the active roles, on every MySQL node.

**Cost.** Such an account is refused even if the tool demotes with `super_read_only`. The manual has always forbidden it.

**Test.** `AttachedSetupTest.accountThatOverridesReadOnlyIsRefusedBeforeAnyWrite` failed without the fix. It had asserted the acceptance.

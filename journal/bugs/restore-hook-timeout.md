# The `restore` hook got half of its documented time

**Found by:** an independent tester (a model) of users' applications and existing clusters.

**Symptom.** A rebuild of 200 s ended the rounds with `restore_failed` after 153 s, and was killed halfway.

**Cause.** The hook and the catch-up shared one timeout. A review also found the opposite: the agent knew no timeout, so a step's hook that had timed out ran on into later rounds.

**Fix.** The `heal` and `restore` hooks run first, each with its own timeout, and the time to catch up starts afterwards. The agent kills a hook's process group at its timeout.

**Cost.** The coordinator's deadline for such a trial is 15 minutes longer.

**Test.** `ClusterHooksTest.restoreHookGetsFiveMinutesBeforeTheCatchUpStarts` and `HookTest.hookIsKilledAtItsTimeout`.

# An existing cluster got `yes` although its other roles committed without a standby

**Found by** an independent tester (a model) of whole stacks.

**Symptom.** The server had `synchronous_commit = local`, and lossmeter's role raised it to `on`. The answer was `yes`.

**Cause.** The session's value was recorded as the server's.

**Fix.** If a setting of the account or its database hides the server's value, that value is recorded as an unknown override, which rules out a `yes`. The report names the remedy.

**Cost.** Such a setting rules out a `yes` even if the server's value is the same.

**Test.** `AttachedClusterCheckTest.reportsAServerDefaultThatTheAccountsOwnSettingHides`.

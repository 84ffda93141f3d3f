# A UID without a passwd entry ignored `$HOME`

**Found by:** an independent tester (a model).

**Symptom.** A campaign stored its findings in `./?/.local/state`, which `--resume` from another working directory does not read.

**Cause.** Java 17 sets `user.home` to `?` for such a UID. The loopback token and the start-up cache used that property too.

**Fix.** All three use `HomeDirectory`, which falls back to a writable `$HOME`.

**Limit.** Without one, they stay relative to the working directory, and a campaign with a finding advises `XDG_STATE_HOME`. A refusal
would break containers that work today.

**Test.** `CampaignRebuildTest.userWithoutAPasswdEntryStoresFindingsUnderHome`, which sets the property as Java 17 does.

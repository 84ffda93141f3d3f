# A UID without a passwd entry ignored `$HOME`

**Found by:** an independent tester (a model).

**Symptom.** A campaign stored its findings in `./?/.local/state`, which `--resume` from another working directory does not read.

**Cause.** Java 17 sets `user.home` to `?` for such a UID. The loopback token and the start-up cache used that property too.

**Fix.** All three use `HomeDirectory`, which falls back to a writable `$HOME`.

Without one, it uses `lossmeter-UID` under `$TMPDIR` or `/var/tmp`, if that UID owns it and its mode is 0700. The working directory
remains the last resort of a process that can write none of these.

**Cost.** A clean-up of `/var/tmp` deletes the token and the list of findings, like the loss of a home directory.

**Test.** `CampaignRebuildTest.userWithoutAPasswdEntryStoresFindingsUnderHome`, which sets the property as Java 17 does. Its case without
`$HOME` failed before that fallback.

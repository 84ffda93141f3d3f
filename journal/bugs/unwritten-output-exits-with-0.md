# `status` on a full disk exited with 0

- **Found by** an independent tester (a model) of the operator's commands.
- **Cause.** `status`, `ledger dump`, `--dry-run`, `completion` and the summaries print through a writer that swallows errors.
- **Fix.** A command that would exit with 0 exits with 1 if stdout failed, unless it is a pipe whose reader has left. Other exit codes stay.
- **Test.** `LauncherTest.exitsSilentlyOnBrokenPipeButReportsFullDevice`.

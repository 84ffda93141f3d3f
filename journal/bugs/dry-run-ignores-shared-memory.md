# `--dry-run` accepted MariaDB under `/dev/shm` without FUSE

**Found by:** a developer (a model), as the remainder of [shm-output-hides-redo-loss](shm-output-hides-redo-loss.md).

**Symptom.** The dry run passed, and the trial's nodes then did not start.

**Cause.** The checks before a trial knew its settings, but not the directory of its servers.

**Fix.** The check of disk faults gets the output directory, or each agent's data directory, and asks the launcher whether that needs a volume. A real run makes the same check.

**Cost.** One test mount for such a trial.

**Test.** `ServerPowerCutTest.mariadbInSharedMemoryIsRefusedWithoutFuse`.

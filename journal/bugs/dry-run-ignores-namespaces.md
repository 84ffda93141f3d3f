# `--dry-run` accepted network namespaces that the machine lacks

- **Found by** a review of the manual, whose pages disagreed.
- **Symptom.** The changelog said to load the kernel modules that `--dry-run` names, but only a real run checked them.
- **Cause.** `DryRun` checked disk faults, and not the network back end.
- **Fix.** It makes the same check as a run. An inventory's agents make it with their check of disk faults, which has no test of its own.
- **Cost.** A dry run of such a campaign needs a machine that can create namespaces.
- **Test.** `LauncherTest.dryRunRefusesNamespacesThatTheMachineCannotFilter`.

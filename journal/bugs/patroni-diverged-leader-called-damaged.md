# A diverged leader counted as damaged, and its copy timed out

Suspected by an independent tester (a model), and reproduced by a developer (a model), who also found the timeout.

**Symptom.** With a `patroni.yml` without `use_pg_rewind`, a leader that was demoted and then killed gave `damaged_node`.
In another trial with that file, the first copy of a node did not end within 2 minutes, and 1 of 6 rounds ran.

**Cause.** Patroni starts a standby on the latest timeline, which an intact server refuses if it has a checkpoint after the fork.
Patroni's `pg_basebackup` waits for a spread checkpoint.

**Fix.** A node that does not answer is started once on its own timeline, as under the built-in manager, and its rows are checked.
Copies use a fast checkpoint. The first case then had no anomaly, and three trials of five rounds finished with nine copies.

**Not a false report.** In one round of `flapping-link`, the fault interrupted `pg_rewind`, which left an empty WAL segment. That node
really could not start.

**Cost.** The restore of a damaged node takes 30 s longer.

**Test.** `PatroniRestoreTest.restoreCopiesADivergedLeaderWithoutReportingDamage`, which failed without the start on the node's own
timeline. Its assertion on the checkpoint was not run without that fix.

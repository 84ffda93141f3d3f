# Patroni kept restarting the server whose rows a restore was checking

- **Symptom.** After a diverged leader had been killed, the restore failed with "the database system is shutting down", and the remaining
  rounds did not run. `PatroniRestoreTest` failed once in CI. Six repetitions were all still restoring after 100 s.
- **Cause.** The [start on the node's own timeline](patroni-diverged-leader-called-damaged.md) set `recovery_target_timeline = current`. Patroni
  requires `latest`, so it restarted the server every 350 ms. The check passed only if it fitted between two restarts.
- **Fix.** The restore deletes the history files of the later timelines instead, so `latest` is the node's own. The data directory is
  deleted after the check anyway. Four repetitions then reached their second round, each with one shutdown in the node's log instead of over 130.
- **Rejected.** `recovery_conf` in `patroni.yml`, from which Patroni removes every `recovery_target` parameter.
- **Test.** `PatroniRestoreTest.restoreCopiesADivergedLeaderWithoutReportingDamage` now also counts the shutdowns.

# Whether a read's log was whole was inferred from other evidence

**Found by** a review of the design (by a model) and an independent tester (a model) of the fleet.

| Symptom | Cause |
|---|---|
| After the loss of the controller's machine, thousands of purged rows were `state_only`, which ruled out a `yes` | Only an event on that machine said that a read had no cursor, and a missing event meant a whole log |
| A kept round was `zero_loss` although its read had rows in the state and not in the log | The comparison began with the final read, which an invalid attempt lacks |
| A row that was missing from its own round's log passed if any other read's log had it | The logs of all reads were merged |
| In a long trial of the built-in database, such a row of the first or the last round counted only in `log_unchecked` | Those reads have no cursor |

**Fix.** Each read states `log_complete`, which the ledger commits with it. Its state is compared with its own log, with or without a final read. MySQL and MariaDB state it unless the log was reset, is torn, or
omits replicated writes.

The final read needs no cursor. The built-in log expires from its start, so if it still has a row that one read returned, it must have every row that was sent after the next read's cut. The default retention
of four rounds always covers the last round. `log_unchecked` now counts only rows whose log the database may have deleted before any read.

A recording of 0.4.0 has no `log_complete`. It keeps the former inference, which can only add an anomaly.

**Test.** `PurgedLogTest`.

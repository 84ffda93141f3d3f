# What followed a lost attempt's last segment

**Found by** a reading of the code (by a model). Each case concerns the rounds that such an attempt keeps.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A kept round was clean, although the application acknowledged one of its absent writes later | A segment is immutable, and the retraction reached only the ledger | The worker also records an event. With it, every unanswered or absent rejected write of the program is uncovered. An event per write was rejected, because a broken program can flood them | `UncommittedHistoryTest` |
| Kept rounds had a wrong downtime | The events that the coordinator fetched had times relative to that request, and were read as times of the load | They get another key | `UncommittedHistoryTest` |
| The unread round counted as "writes never resumed", and failed every downtime threshold | The lost machine had ended its acks | That round has no figure | `DiagnosisTest` |
| Rounds were kept after a gap in the ledger's majority | For its own aborts, the coordinator only counted running nodes | It has the agents ask the nodes for their longest gap, as the controller does | `MajorityConfirmationTest`, `LedgerSocketTest` |
| A returning machine added a round that the continuation had repeated | The kept rounds followed the segments, whenever those arrived | The abort stores how many rounds were collected. A later one counts only against the profile. Subtracting it in the campaign's totals was rejected: they do not know its writes or its row | `UncommittedHistoryTest` |
| A kept round was clean, although its restore had found damage (campaign seed 40,003,959) | The machine was lost before it reported that | The controller's abort names the round whose restore had not finished, and that round is repeated. No fault follows a restore, so a lost machine still costs one round | `MachineScenarioTest` |
| A kept round without a failover also got `unplanned_database_fault` (campaign seed 43,003,953) | A gap in the manager's events, which only an earlier segment had, counted as lasting | Each round takes the gaps of its own segment | `MachineScenarioTest` |
| The same, if the coordinator ended the attempt, as after the loss of the controller's machine | Only the controller's abort named that round | The coordinator keeps the last closed round only if the controller has reported the next one. A coordinator that missed that report, because it was down or cut off, repeats one round more than needed | `RoundLossTest` |
| A kept round's loss had no cause and no window | The diagnosis read only the rounds of valid results | It reads every judged round | `InvalidLossTest` |

If the worker's own machine is lost, a retraction after the last segment stays unknown, like an ack that a killed program never printed.

The controller's confirmation after the seal was reviewed too. It no longer requires fenced nodes with equal streams, which only the seal itself needs. The
gap's bound is independent of both, so nothing was weakened.

# A ledger failure after the seal hid a loss, or went unnoticed

An independent tester (a model) of the ledger found two defects between the seal and the commit of the recording.

| Input | Answer | Cause |
|---|---|---|
| Two of three ledger nodes are killed in the phase `recording` | `invalid` without findings, although the final read had found 526 lost writes | Only reads under load were published |
| They are paused for 3 s | A valid result with the right counts | The seal's evidence ends at the seal, and the recording was decided before the monitor confirmed the gap |

The controller now applies the rules to the written recording, and publishes the rounds that lost an ack with the highest
revision. That runs beside the staging, and costs one more calculation per attempt. Publishing only after a failure was rejected,
because the coordinator may end the attempt first.

A decision after the seal first needs new statuses from a majority that saw no gap, which costs one round trip.

Tests: `PublishedFindingsTest.lossOfTheFinalReadOutlastsALedgerThatFailsBeforeTheCommit`, and the ledger simulation's
`OUTAGE_PREVENTS_DECISION_AFTER_SEAL`.

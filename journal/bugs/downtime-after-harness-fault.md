# Harness faults shortened the downtime

Both were found by an independent tester (a model), who compared the reported downtime with a tap on the clients' connections.

## A worker that was stopped and then killed

**Symptom.** The downtime was 0, where the tap saw no ack for 3,294 ms.

**Cause.** A stopped worker cannot record its last ack, so its acks counted as continuous until its exit, and covered the other worker's gap.

**Fix.** Such a run of acks ends at the start of a pause that lasted until the exit. The same trial then gave 3,298 ms against the
tap's 3,281 ms. With a SIGSTOP from outside, it gave 3,435 ms.

Another tester (a model) found that a second SIGSTOP step hid the gap again. Overlapping pauses now count from the earliest, at no
cost. `DiagnosisTest.secondStopDoesNotShortenAPause` fails without that.

Only polls, 10 s apart, dated a stop that no step caused. With one worker, stopped for 7 s and then killed, the longest gap was
14,007 ms against the tap's 9,102 ms. The agent now samples each worker's state every 50 ms, and records `worker_stopped` and
`worker_continued`. The same trial gave 9,763 ms against 9,797 ms. That costs 20 reads of `/proc` per worker and second.
`DiagnosisTest.datesTheLastAckBeforeAnUnplannedStop`, `usesAWorkerStopThatNoPollSaw` and
`SupervisionTest.recordsAWorkersPausesAndExitCode` were seen failing without it.

## A takeover

**Symptom.** A controller was killed during an outage of 12.4 s. The report gave 10.4 s with a paused worker, and 6.4 s with killed workers.

**Cause.** The successor's clock resumes from the last known position, and the events of the lost time share one millisecond.

**Fix.** A round with a takeover between its first step and its read has no downtime, like other rounds in which it was not
measured. Both cases now give none. The clock is unchanged, because the rules and the workers' schedule depend on it.

**Cost.** Those rounds are missing from the downtime statistics.

**Tests.** `DiagnosisTest.stoppedWorkerReceivesNoAcksUntilItsKill` and `givesNoDowntimeAcrossATakeover`, both seen failing without the fix.

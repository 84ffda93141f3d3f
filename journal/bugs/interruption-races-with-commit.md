# SIGTERM before the fault could end `inconclusive` instead of `invalid`

- **Found by** CI, where `ProcessFailureTest.terminationWhileTheLocalAgentIsStoppedLeavesNoData` failed once.
- **Symptom.** Exit code 5 instead of 4. A campaign did not see the attempt as interrupted.
- **Cause.** A trial that is degraded before its fault withholds the fault and commits a recording. If that happened between
  the signal and the coordinator's `stopAttempt`, the recording replaced the interruption. With a stopped agent on a busy
  machine the offered load can fall short for 12 s, and the signal then resumes the agent that the final read waits for.
- **Failed attempts to force it.** On an idle machine a stopped agent does not degrade a single trial, in 15 s, 35 s or
  5 minutes, because only the acks fall short. CI's own run left no log, so its cause of degradation is inferred.
- **Fix.** Stopping the attempt sooner would only narrow the race. Instead, after a cancellation the coordinator records the
  interruption in place of a recording that began no fault and has bounds of 0 to 0 and nothing unresolved. Any other
  recording is evidence, and stays.
- **Test.** `ProcessFailureTest.terminationBeforeTheFaultIsInvalidEvenIfTheControllerCommitsFirst` stops the coordinator with
  the signal pending, and kills a replica so that the controller commits first. Without the fix it ends `inconclusive`.

# An invalid attempt that had found a loss was rerun

**Found by:** an independent tester (a model) of campaigns.

**Symptom.** The manual calls an attempt that found a loss complete. If it ended invalid, its trial ran again, and without a rerun left
it was reported as lacking a conclusive attempt.

**Cause.** Completeness looked only at the attempt's verdict.

**Fix.** A loss in any attempt completes a trial under test. A control or a calibration is still rerun, because only a valid attempt
passes it: an invalid one has no list of planted writes, and its loss may come from the failed machine.

**Test.** `TrialQueueTest.lossInAnInvalidAttemptCompletesOnlyATrialUnderTest`.

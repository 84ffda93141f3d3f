# After a failed calibration, `--on-finding` never reported a loss

**Found by:** an independent tester (a model) of the operator's commands.

**Symptom.** The hook ran for `calibration_failed`, and not for the loss that followed.

**Cause.** A calibration's planted losses gave its finding the severity of a loss, so the hook counted the first loss as reported.

**Fix.** The manifest marks a calibration's finding, and the hook ranks it below a loss.

**Test.** `MonitoringTest.findingHookReportsALossAfterAFailedCalibration`.

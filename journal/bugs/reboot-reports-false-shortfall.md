# After a reboot, the report said that almost no write had been sent

**Found by** an independent tester (a model) of campaigns under machine failures.

**Symptom.** A trial's machine was rebooted in its second round. The report warned that the clients "did not send 6,053 of 6,202 scheduled writes", although 2,423 were issued. No verdict was wrong.

**Cause.** The warning used the counters of the attempt's last segment. A replacement controller wrote that one, and got its counters from a restarted worker.

**Fix.** An attempt that a lost machine ended uses the counters at the end of its last undisturbed round. The tester's case then gave 0 of 1,951.

**Test.** `RecordedFindingsTest.restartedMachineLeavesNoLoadShortfall`.

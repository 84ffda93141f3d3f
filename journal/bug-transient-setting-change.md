# A setting change that ends before the final read is unnoticed (open)

**Found by** an independent tester (a model), by reading. It was confirmed with a scripted controller only.

**Cause.** Servers are described at set-up and at the final read, and replication is confirmed before each fault. A change from outside
the trial is missed if its node dies or reverts it in between. The counts are right, but are attributed to the recorded settings.

**No fix was tried.** Further queries would narrow the interval, but no poll sees a change just before a kill.

**Test.** `SetupTest.serverChangeThatEndsWithThePrimaryIsRecorded`, expected to fail.

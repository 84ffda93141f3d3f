# With `--until-answer`, the losing trial was in no count

**Found by:** an independent tester (a model) of the operator's commands.

**Symptom.** After a loss before a trial's last round, `status` printed "Complete: 0 of 0 trials finished", and the log announced a continuation that
never ran.

**Cause.** The trial still had rounds left, so it was not finished. Its profile was stopped, so it was not queued.

**Fix.** A stopped profile's trial is finished once its attempt has ended.

**Test.** `TrialQueueTest.countsTheUnfinishedTrialOfAStoppedProfileAsFinished`.

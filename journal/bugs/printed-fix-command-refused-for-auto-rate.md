# "Test the fix" was refused under `load.rate: auto`

**Found by:** an independent tester (a model) of the operator's commands.

**Symptom.** The printed command ended with `--set load.rate=auto`, and `reproduce` exited with 2: "a fix cannot change load.rate". That is the default rate of every real server.

**Cause.** The recording has the measured number, so `auto` counted as a change of the load.

**Fix.** `reproduce` compares a fix's load with the one that the user stated. If the round's rate was measured, the fix may measure it again. Omitting the option instead
would test the safer settings at a rate that they may not sustain, and would leave the commands in stored reports broken.

**Test.** `ReproductionRequestTest.fixMayOnlyMeasureAMeasuredRateAgain`.

# `reproduce` accepted a lighter load as a fix

**Found by:** an independent tester (a model) of the operator's commands, by reading the code.

**Symptom.** `--set load.application_rate=1` was tested as a fix, although fewer writes can hide a loss.

**Cause.** Only the probes' rate was compared.

**Fix.** A fix cannot change the application's rate, or remove clients or the application.

**Test.** `ReproductionRequestTest`.

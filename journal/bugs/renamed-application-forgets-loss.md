# A renamed application got a "yes" despite its loss

**Found by** an independent tester (a model) of the operator's commands, by reading the code. A test of the rules confirmed it. It was not run on real processes.

**Symptom.** After a loss of only an application's writes, the same program on the same servers got a `yes` under another name in `applications`.

**Cause.** Such a loss spares [other applications](../applications.md#pooling), and only the name told them apart.

**Fix.** The loss counts against every application with the same name or the same digest.

**Limit.** A program that is both renamed and edited cannot be told from another one.

**Cost.** None.

**Test.** `FingerprintTest.applicationsOwnLossFollowsItsNameAndItsProgram` failed without the fix.

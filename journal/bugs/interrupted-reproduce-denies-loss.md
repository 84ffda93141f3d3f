# An interrupted `reproduce` denied the losses that it had seen

**Found by:** an independent tester (a model) of the operator's commands.

**Symptom.** After a signal, it printed "Not reproduced: 3 steps lost writes in 0 of 0 rounds" and exited with 5, although every round had lost
writes.

**Cause.** The result was only the last stage's sample, which starts no trial after a signal.

**Fix.** After a signal, the sample includes the search's rounds of the same steps, with or without a fix. A sample without any round is "Not
measured".

**Cost.** That sample took part in choosing the steps, so it can overstate their share of losing rounds.

**Test.** `ReproduceTest.interruptedReproductionReportsWhatItsSearchLost`.

# A clean night of 0.3.0 made `report --require yes` fail for good

**Found by:** an independent tester (a model) of the operator's commands.

**Symptom.** The changelog advises keeping old nights in the pool. With one, the command exited with 5 although the new night had a `yes`.

**Cause.** The gate required a `yes` of every variant, and one of an earlier format can never get it.

**Fix.** It skips such a variant if it has no loss and no unresolved round, and another variant of its profile has a `yes`.

**Test.** `AnswerOptionsMixinTest.requiredYesIgnoresOnlyACleanLegacyVariantOfTheSameProfile`.

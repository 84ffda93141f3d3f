# An abort was durable before its limits on the kept rounds

**Found by:** a review of the code (by a model).

**Symptom.** The coordinator stored `majority_confirmed`, and added `collected_rounds` and `unrestored_round` only after the transfers. Had it died in
between, and resumed while the agents were unreachable, it would have kept a round whose restore never reported. A late segment could also have added a
round that the continuation repeats. The same held for a controller's abort that a returning machine delivered.

**Cause.** The rules read a missing limit as no limit.

**Fix.** No reason with `majority_confirmed` is stored without the limits that the segments so far give. The collection that stored it raises them
once it has the rest. Of two versions on the agents, the later one applies.

**Cost.** After such a crash, a round whose segment had not been copied yet is repeated.

**Tests.** `AttemptDirectoryTest.firstStoredReasonAlreadyLimitsTheKeptRounds` and `collectionRaisesTheLimitThatItStoredItself`.

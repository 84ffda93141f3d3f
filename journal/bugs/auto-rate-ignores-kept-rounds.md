# `load.rate: auto` ignored the rate of kept rounds

**Found by:** a review of the code (by a model).

**Symptom.** If a profile's first attempt kept its rounds and lost its machine, the continuation measured another rate, which became the profile's. Rounds
at both rates shared one row and one bound, and no report named the first.

**Cause.** Only an attempt with counts could fix the rate. An invalid one did not even record it, because its segments had the planned settings.

**Fix.** Segments have the measured rate, an invalid recording takes it from them, and an attempt with kept rounds fixes it for its profile.

**Tests.** `LoadObservationTest.segmentsHaveTheMeasuredRate`, `RoundLossTest.keptRoundsHaveTheRateThatTheControllerMeasured`,
`TrialQueueTest.keptRoundsOfAnInvalidAttemptFixTheRateOfTheirProfile`.

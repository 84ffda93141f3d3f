# A machine failure excused an error of a later round

**Found by** a reading of the rules (by a model).

**How it showed.** An agent restarted, and a later round ended without a primary or in a harness error. The attempt was excused, so a rerun replaced it.

**Cause.** `HarnessFailureRules` took any failure of the attempt as the explanation.

**Fix.** A failure that the attempt outlasted by a round's read explains nothing that followed, and a ledger majority must fail within one round.
`disturbed_rounds` lists single earlier rounds in which a machine failed.

**Test.** `HarnessFailureRulesTest.failureThatTheAttemptOutlastedExcusesNothing`.

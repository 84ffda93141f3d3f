# An async profile could get "yes"

**Found by:** a reading of the journal (by a model).

**Symptom.** Several plain presets lose nothing under async replication on one machine. A campaign of them without a control said "yes"
once it had enough rounds.

**Cause.** The answer used only the rounds' outcomes, although the recording shows that the primary waited for no replica.

**Fix.** Such a profile is `not_yet` for good, with that reason, unless a loss makes it `no`. A recording without an observed
replication uses its stated mode. Verdicts and bounds describe the rounds, and are unchanged. A fallback to async after a timeout is
still judged by its rounds.

**Test.** `AnswerRulesTest.primaryThatWasObservedToWaitForNoReplicaGetsNoYes` and
`ProfileAnswerTest.asyncProfileGetsNoYesAlthoughItLostNothing`.

# No rule judged a last heal that an agent delayed

**Found by** a reading of the rules (by a model). It was not reproduced on real processes.

**Symptom.** A round whose last `heal` had a recorded delay of 800 ms got no reason. That can hide a loss: a lagging replica that
is reconnected after the election cannot win it.

**Cause.** `StepTimingRules` recognized a heal by a duration of at most 500 ms, which a heal that an agent delays always exceeds.

**Fix.** A heal is also recognized by its action, and its recorded delay makes the round `fault_interrupted`. A slow heal on responsive agents is no delay.

**Cost.** An agent that has not responded 500 ms into a heal costs the round.

**Test.** `EvidenceRulesTest.agentMustNotDelayTheLastHeal`.

# A later external step could hit an idle primary

**Found by** a reading of the rules (by a model).

**How it showed.** With a lag hook and then a kill hook, the replicas of an idle primary catch up before the kill. The round was `zero_loss`.

**Cause.** An operator or a hook takes any time, but only the first step had to hit a primary under load.

**Fix.** The controller records the 500 ms of load before each later step as `step_windows`. These rules were considered:

- **Nearly all of the scheduled load.** A lag hook lowers the rate of semi-sync replication, so safe rounds would never be conclusive.
- **An ack before every step.** A hook that fences, promotes or heals follows the primary's removal, when there is none.
- **An ack before the step `fault`, and before every step while the round's first primary still serves.** Chosen. A primary that
  lossmeter itself has cut off from every replica is exempt: a safe one cannot acknowledge, and no replica catches up.

**Cost.** If a hook cuts off the replicas of a semi-sync primary for over 500 ms before the kill, the round is `insufficient_acks`, because
lossmeter cannot tell that hook from one that blocked the clients. One hook can apply both. Format 3 recorded no such window, so its rounds with a
later step of this kind become `insufficient_acks`.

**Tests.** `EvidenceRulesTest.laterStepNeedsAcksIfAnExternalStepDelayedIt` and `ExternalWindowTest.recordsTheLoadBeforeALaterStep`.

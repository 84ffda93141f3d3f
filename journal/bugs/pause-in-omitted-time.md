# A pause that a takeover omitted was charged to earlier rounds

**Found by** the campaign simulation: seed 40,002,643 broke `FAILURE_KEEPS_EARLIER_VERDICTS`, as about 6 of 11,000 seeds of an earlier build had.

**Symptom.** The controller's machine paused for 18 s in round 4. Rounds 2 and 3, which had long been read, got `unplanned_database_fault`.

**Cause.** The rules computed a pause's start as its end minus its length. The successor's clock omitted the whole pause, so its end became the last
millisecond before the gap, and its start lay 18 s earlier. A special case covered only gaps that began before that end.

**Fix.** The controller converts the start as it converts the end, and the event has both. The special case is deleted.

**Test.** `MachineScenarioTest.pauseThatATakeoverOmitsIsDatedInNoEarlierRound`, with its mutant.

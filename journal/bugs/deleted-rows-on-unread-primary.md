# Two of 60,000 fresh seeds failed

**Found by** the trial simulation, on seeds 5,004,000 to 5,063,999 of a731d43c.

| Seed | How it showed | Cause | State |
|---|---|---|---|
| 5,026,094 | A round had bounds of 0 to 0, although the first primary returned for 0.3 s without its 15 oldest acks | It was demoted and re-elected while no poll reached it. The rules took terms 1 and 3 of that process as one primary, which needed no read | Fixed, see below |
| 5,021,966 | `EFFECT_LASTS_UNTIL_REACTION` for an apply stall that the dead target had refused | The checker took the end of another step's stall, three rounds earlier | The checker ignores an earlier end if no run of the stall was applied |

**Fix.** Two tenures of a process are one primary only if no term lies between them. Silence is no condition, because the same seed had a
replica role of 55 ms, which a poll can miss.

**Cost.** A primary that is re-elected after a failed election needs its own read or proof.

**Tests.** `PrimaryRulesTest.reelectedProcessIsANewPrimaryAfterAnUnobservedTerm`, seen to fail. Both seeds are in `ShortSimulationTest`.

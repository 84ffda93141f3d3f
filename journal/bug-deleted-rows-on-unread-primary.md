# Two of 60,000 fresh seeds failed

**Found by** the trial simulation, on seeds 5,004,000 to 5,063,999 of a731d43c.

| Seed | How it showed | Cause | State |
|---|---|---|---|
| 5,026,094 | A round had bounds of 0 to 0, although the first primary returned for 0.3 s without its 15 oldest acks | Probably rows that the simulation deleted behind the server's GTID set. That primary was never read | Open as `deleted-rows-on-unread-primary`. No fix has been tried |
| 5,021,966 | `EFFECT_LASTS_UNTIL_REACTION` for an apply stall that the dead target had refused | The checker took the end of another step's stall, three rounds earlier | The checker ignores an earlier end if no run of the stall was applied |

**Tests.** Both seeds are in `ShortSimulationTest`.

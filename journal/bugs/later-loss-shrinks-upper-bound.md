# A later round's loss lowered an earlier round's upper bound

**Found by** the trial simulation: seed 5,400,126 broke `FINDINGS_COVER_TRUE_LOSS`.

**How it showed.** A deposed primary acknowledged 47 writes after the read of its successor, and ended the round. The next round lost
them. The first round had bounds of 184 to 184 for 231 lost acks.

**Cause.** Acks after a read raised the upper bound only if they were present at the end of the trial, because absent ones were taken
as counted. A later round had counted these. The acks that an undecided read lacks had the same filter.

**Fix.** Both now omit only the writes that this round or an earlier one counts.

**Cost.** Such a round gets `unread_primary`. The trial's bounds do not change.

**Tests.** The two `...IfALaterRoundLosesThem` tests of `PrimaryRulesTest`, both seen to fail, and the seed in `ShortSimulationTest`.

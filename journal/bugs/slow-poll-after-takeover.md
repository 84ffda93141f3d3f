# One slow poll after a takeover widened the next round's bounds

**Found by** a trial on MariaDB whose controller was killed during a restore. The next round had bounds of 199 to 3,725 for a loss
of 199. That recording was not kept, so its cause is inferred from the reproduction.

**Symptom.** A developer (a model) killed the controller during the restore of 8 trials. Seven were exact, three of them with a
slowed successor. In the eighth, short stops of the primary made the new controller's first poll of it time out: 199 to 2,169,
with `unread_primary`. The same process replied 0.9 s later as the primary of the same term.

**Cause.** A primary that exits in a long gap may have restarted there, so its acks can hide a tenure. `RoleIndex` took any
unanswered first poll for such an exit.

**Fix.** The gap does not count if the node's next reply is that of a primary with the same process identity and term. The eighth
recording now gives 199 to 199, and `verify` names the correction. A new trial with the same trigger gave 200 to 200. Both keep
`unplanned_database_fault` for the stops.

**Not narrowed.** Without that reply the polls do not show that the tenure continued: the node dies first, or replies from another
process, in another term or as a replica.

**Cost.** Recordings have format 7.

**Test.** `ObservationGapTest`, whose first case had an upper bound of 40 instead of 0 without the fix.

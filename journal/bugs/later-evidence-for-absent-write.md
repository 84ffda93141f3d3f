# Refuted: later reads should reclassify a write that a round's primary lacked

Two suspicions came from an independent tester (a model) and a reading of the code (by a model). `LaterEvidenceTest` builds both.
Neither gives a wrong bound, so the rules are unchanged.

**Three uncovered writes on PostgreSQL committed after their round's read, and stayed indeterminate.** A write that was still waiting
for a standby, and one that was acknowledged, lost and brought back, leave the same recording: no outcome, absent at the round's
read, present later. The second is a loss, so the upper bound must include both. An unanswered write is decided by the final read.

**A write that is only in the log in one round, and missing in the final read, counts in the earlier round.** It does. That round's
primary served clients without it, and its upper bound already held it. No read shows which later failover removed it from the log,
so moving it would charge a round for a row that its old primary never had. The trial's count is the same either way.

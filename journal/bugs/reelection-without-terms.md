# A deposed primary that Sentinel elected again was never verified

**Found by** an independent tester (a model) of the ledger, on Redis with three Sentinels.

**How it showed.** A partitioned master was replaced. Both replicas were killed and the partition healed, so Sentinel elected the old master. It served every
client for 20 s without its predecessor's acks, and was killed. A restarted replica had those acks. The count was 8,893 to 8,893, and omitted 1,710 writes.

**Cause.** Without terms, the election of a node that is still writable changes no role. The rules took it for a deposed primary, which needs no verification.
The same held if the controller reached both primaries throughout, and under Patroni or an external tool.

**Fix.** `TermlessReelection` leaves such a node unverified if it may have acknowledged a write after an election that can have replaced its successor. That is an
election, or a gap in the polls, once the successor has failed a poll or was hit by a step, and any election that starts later than the successor's own. An external tool
reports no election, so its successor's failure suffices. If the round ends on the node, the round's read verifies it, as before. The same recording now gives 8,893 to 17,010
with `unread_primary`, and `verify` names that correction.

**Cost.** The bounds also widen if that election chose a third node while the deposed primary still acknowledged writes, or if a poll of the tool timed out in a split brain.
Under Sentinel, 8 varied rounds each of `split-brain`, `one-way-partition` and `switchover` all stayed exact. Patroni and external tools have only the rule tests.

**Rejected.** A read of the node would keep the count exact, but needs the tool's choice, which no recording has. Without it, the read would
[count a successor's acks as lost](deposed-primary-read-as-new.md) again.

**Tests.** `TermlessReelectionTest`, whose cases with wider bounds were exact before.

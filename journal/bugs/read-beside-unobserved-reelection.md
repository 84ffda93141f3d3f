# The acks of a former primary that was re-elected unobserved counted as lost

**Found by** the fix of [the read of a superseded primary](read-of-superseded-primary.md). It was shown only by a scripted test.

**How it showed.** A former primary was elected again while it answered no poll, and acknowledged two writes. The node that it replaced still
served and was read. Both writes counted as lost, although the primary had them.

**Cause.** The ledger has no term per ack, so the rules took every ack of a former primary for that of a deposed one.

**Fix.** From format 6, `HiddenReelection` leaves those acks of a silent former primary undecided that may have followed the read node's election.
They still count as lost if the round's settled read lacks them, or with one of three kinds of evidence: a step had ended or paused the process,
the other nodes' terms rule out a quorum, or the process replies again with a term that leaves no election. Evidence only turns undecided acks
into lost ones, so no published loss is withdrawn.

**Cost.** Without such evidence, a silent deposed primary's late acks are published as lost only with the settled read, and raise only the upper
bound if a failback returns them. That needs nodes without terms, no `failover.require_quorum`, or a second silent node.

The rules rely on the roles at the read's end, which [could be out of date](reelection-within-poll-timeout.md).

**Tests.** `PrimaryRulesTest.readLosesNoAcksOfAnUnobservedReelection`, which failed before, and
`readLosesTheAcksOfASilentPrimaryThatWasNotReelected`.

# The acks of a primary that was re-elected since its last poll counted as lost

**Found by** the fix of [the read beside an unobserved re-election](read-beside-unobserved-reelection.md). It was shown only by scripted tests.

**How it showed.** A former primary was elected again and acknowledged writes while the node that it replaced was read. If its polls timed out only
after that read, or the next poll had not yet seen the election, those acks counted as lost, with exact bounds.

**Cause.** An intermediate read ended with a probe of the read node alone. The rules took every other node's last reply for its role at the read's
end, although that reply could precede the read's cut by a poll interval and its timeout. That also held for the nodes whose terms rule out a quorum,
and for a late reply that ended a silence. A round's own read already probed every reachable node.

**Fix.** After the scan, the controller probes every other reachable node, and the read ends when each has replied or timed out. Late replies of
unreachable nodes to earlier requests are discarded. A re-election then either discards the read or, on a silent node, leaves the acks to the upper
bound. The rules and the format are unchanged, so a stored recording keeps its result.

**Cost.** One more request per node and intermediate read. If a node has just gone silent, the read ends up to 1 s later, and a promotion in that
time leaves the read node unverified. The wait for the read node's ack runs in parallel, so its death in that time does not discard the read.
The requests give a simulation seed with an intermediate read another trial.

**Rejected.** The rules could use the polls after the read. That would withdraw a published loss, or delay that of every deposed primary.

**Tests.** In `IntermediateReadsTest`, all seen to fail: `readLosesAFormerPrimarysAcksOnlyIfLaterRepliesRuleOutAReelection` (10 to 10 instead of 0 to 10),
`recordsNoReadThatAReelectionAfterTheLastPollOverlaps` and `recordsNoLateReplyFromBeforeAReadAfterIt`. They replace the expected failure in
`PrimaryRulesTest`: a silence that starts after the read's end now proves a reply after the scan, so that recording's loss is real.

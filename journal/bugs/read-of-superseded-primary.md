# The read of a superseded primary counted its successor's acks as lost

**Found by** the work on the [failing simulation seeds](failing-simulation-seeds.md). It was shown only by scripted tests.

**How it showed.** A node was elected and replaced while it answered no poll, and replied only after its successor. It was read as the
latest primary, so it lacked acks that it never had to have.

**Cause.** Tenures are ordered by their observation, and an intermediate read was compared with every ack up to its cut.

**Fix.** The controller reads no elected node once any node has shown a primary in a higher term. From format 6, acks that an
intermediate read lacks raise only the upper bound if no poll had seen their node writable in that round, because it may be the successor.

**Cost.** If that node served clients, its round gets `unread_primary`. An unobserved predecessor's lost acks that return with a failback
now raise only the upper bound too.

If the successor is the round's former primary, see [its re-election](read-beside-unobserved-reelection.md).

**Tests.** `IntermediateReadsTest.recordsNoReadOfAnElectionThatIsObservedAfterItsSuccessor`, seen to fail, and
`PrimaryRulesTest.acksOfAnUnobservedSuccessorRaiseOnlyTheUpperBound`, whose format 5 case shows the former count.

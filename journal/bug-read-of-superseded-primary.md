# The read of a superseded primary counted its successor's acks as lost

**Found by** the work on the [failing simulation seeds](bug-failing-simulation-seeds.md). It was shown only by scripted tests.

**How it showed.** A node was elected and replaced while it answered no poll, and replied only after its successor. It was read as the
latest primary, so it lacked acks that it never had to have.

**Cause.** Tenures are ordered by their observation, and an intermediate read was compared with every ack up to its cut.

**Fix.** The controller reads no elected node once any node has shown a primary in a higher term.

**Cost.** If that node served clients, its round gets `unread_primary`.

**Tests.** `IntermediateReadsTest.recordsNoReadOfAnElectionThatIsObservedAfterItsSuccessor`, seen to fail.

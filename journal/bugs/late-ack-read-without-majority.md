# A failed read of an application's late acks returned none

**Found by** a review of [the read](late-ack-only-in-ledger.md) (by a model), and reproduced on a ledger of three nodes over sockets.

**Symptom.** If no majority replied to the first agent within 8 s, the coordinator took that for "no late ack". It asked no other agent, read no surviving node, and printed no warning.
The round was then repeated instead of unresolved.

**Cause.** `LedgerSession.readStreams` returned normally without a majority.

**Fix.** It then reads the nodes that did reply, and reports the result as incomplete. A late ack on any of them counts. Without one, the agent's call fails, and the coordinator
asks all other agents at once. If those fail too, it warns.

**What remains.** [Only a running ledger can be read](late-ack-only-in-ledger.md). No such round is kept as clean.

**Cost.** Without a majority, an aborted attempt with an application waits 16 s instead of 8.

**Test.** `LedgerSocketTest.snapshotWithoutAMajorityHasTheSurvivorsEntriesAndIsIncomplete`. No test covers the call to the other agents.

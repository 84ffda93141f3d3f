# A deposed primary was read as a new one

**Found by** an independent tester (a model) of the verdicts.

**How it showed.** In a split brain, the successor was killed, then the old primary, and a third node was promoted. The result was an
exact loss of 3,022 writes, of which 1,220 were the successor's and present on the final primary.

**Cause.** Once its successor was unreachable, the old primary was the only writable node and got a new tenure. It was read, and
lacked the successor's acks. That read was discarded only if the successor came back.

**Fix.** A tenure that only continues a promotion which a successor had replaced is no new primary. The controller does not read it,
the rules discard such a read in an older recording, and it needs no verification. Under Sentinel and Patroni, which report no terms,
the order of the elections decides. If the round ends on that node, the round's own read counts as before. This also replaces the
exception for a node that looked writable after its power cut. In an unfinished round, the read of a restart beside a silent
successor raises only the upper bound. So does that of a restart which may have preceded its successor: seed 4,711 had one that did by 9 ms,
while the polls saw the two in the opposite order.

**Why the checks missed it.** The simulation's truth accepted a successor's acks as lost if a former primary had been read without them,
and the oracle repeated every read that lossmeter had recorded. Both exemptions are gone: on this scenario the oracle now reports violations for
release 11a4a526, and none for the fix. One trial under Sentinel lost only the first primary's acks. Patroni has only the rule test.

**Tests.** `OracleTrialTest.deposedPrimaryLosesNoWriteOfItsSuccessor`, `SuccessorRulesTest.secondFailoverLosesOnlyTheAcksOfTheDeposedPrimary`, with and without terms, and
`DirectedSimulationTest.deposedPrimaryLosesOnlyItsOwnAcks`, whose 12 seeds all failed before. Three rule tests had expected the false loss or its wider bounds.

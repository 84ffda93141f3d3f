# SIGTERM ended a primary's role before its last ack

**Found by** a review (by a model) of `SuccessorRules.findRoleEnd`, and reproduced on the rules only.

**How it showed.** A successor that had been read got SIGTERM and served for another 500 ms, while the former primary acknowledged four writes. The bounds were 0 to 0, although
the successor lacked those writes as a serving primary.

**Cause.** A confirmed exit step ended the role, but SIGTERM is confirmed when it is sent.

**Fix.** The role lasts until the last ack on the node's existing connections, if that follows the confirmation by more than the 250 ms allowed for transit and clocks.

**Cost.** In such an overlap, a worker that reads its replies late after a kill widens the upper bound too.

**Test.** `SuccessorRulesTest.successorKeepsItsRoleWhileItServesAfterASignal`.

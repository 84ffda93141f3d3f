# A capture omitted a channel's `IGNORE_SERVER_IDS`

**Found by** an independent tester (a model) of the real servers.

**Symptom.** Replicas confirmed the primary's events and discarded them. The answer was `yes`.

**Cause.** The capturer read a few columns of the channel, and accepted any value of the others.

**Fix.** A list with a node's ID is refused. Every other column that is not at its default rules out a `yes`, unless it is reproduced or known to be harmless. See [capture facts](../capture-facts.md).

**Cost.** A channel without GTIDs gets no `yes`.

**Test.** The MySQL adapter's `CapturedFactsTest.channelThatStoresNothingIsRefused`. For unknown columns, `channelColumnThatIsNotKnownToBeHarmlessRulesOutAYes`.

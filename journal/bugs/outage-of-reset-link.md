# An outage of a reset link needed no observation

**Found by** a reading of the journal (by a model).

**Suspicion.** After a `link-reset`, any later outage of that link counts as effective, without evidence that the link is still disconnected.

**Finding.** Mostly refuted. An agent reports every connection under the outage's rule, so a link that had reconnected is affected in the ordinary way, and one that
it does not report carries no traffic. But an agent that did not answer also reported no connection, and that counted as an effect.

**Fix.** The exception needs the reports of both ends' agents.

**Test.** `LinkRulesTest.outageNeedsNoConnectionOnALinkThatAnEarlierStepReset`.

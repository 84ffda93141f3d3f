# An application's late ack was lost with its machine

**Found by** the developer (a model) of [the fix that repeats such rounds](retraction-after-last-segment.md).

**Symptom.** The program acknowledged a write that it had called unanswered, after the last segment. The worker's machine was then lost. The round was repeated, and the late ack counted nowhere.

**Cause.** The worker records a late ack in the ledger and as an event. An aborted attempt had only the events, and those stay on the worker's machine.

**Fix.** Before the coordinator stops an aborted attempt with `load.application`, it has a surviving agent read the workers' streams. `StreamSnapshot` takes the longest copy of each stream among
a majority, with the ledger's existing messages. A retraction there becomes the event that the rules already know.

**Rejected.** Reading the streams in the aborting controller. It usually shares the worker's machine, and on an existing cluster it has no successor.

**Limit.** Only a running ledger can be read. If the attempt stopped before any coordinator saw it end, or no agent completes the read, the round is still repeated and never kept as clean.

**Cost.** One read of the workers' streams per aborted attempt with an application, or 8 s without a ledger majority.

**Tests.** `ApplicationTrialTest.lateAckThatOnlyTheLedgerHasCountsAfterAnAbort`, a real trial, fails without the fix. `LedgerSocketTest` covers the read.

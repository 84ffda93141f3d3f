# A committed failure did not count if its controller had no replacement

**Found by** the developer (a model) of [the same fix for a round's read](committed-round-without-controller.md).

**Symptom.** In scripted trials, the controller ended just after the ledger had decided a finding, and none replaced it. The agents lacked the finding, so the round was repeated, and the profile
could get a "yes". That held for a failed read or restore, a failed final read, replication that was down, damage, and the loss of an intermediate primary. A missed deadline had the same race.

**Cause.** Only a controller reads the ledger's decisions, and it copied these to the agents afterwards. The first fix only reversed that order. A replacement then did not know
an undecided failure, repeated the operation, and could succeed.

**Fix.** The agents get the finding first, and both readers consult them.

1. `ControllerLog` passes the encoded entry to a `DecisionProposal.Store` before the ledger gets it. The store copies a `proposed` segment that shows the finding, with the entry as an event.
2. If the attempt ends, the checker counts that segment, as it does for a proposed read.
3. A replacement controller lists the agents' segments, and has the ledger decide each such entry before it does anything else (`ProposalRecovery`). Each entry has its controller's
   generation, so a proposal is ignored once a later controller has continued without it.

| Option that lost | Why |
|---|---|
| Store the segment in the ledger, and have an agent fetch it after an abort | Only a running ledger can be read, and the agents stop it 60 s after they lose the coordinator |
| Make a replacement wait until every agent has replied or is lost | Each move of the controller would leave the roles unobserved for up to 60 s |

**What remains.** A replacement waits 10 s for its own agent's listing, and 2 s for the others, except those from which the controller has moved. It misses a proposal that the ledger never got, if only silent or former agents have it.
The proposal still counts if the attempt ends before that round is read.

**Cost.** One more segment for each intermediate read and each finding. An intermediate read becomes durable later, by the time that its segment takes. A takeover lists the segments, which takes up to 2 s if a machine is silent.

**Tests.** In `RecordedFindingsTest`, the five tests `committed…IfNoControllerOutlastsItsDecision` other than the round's fail without step 1. `replacementDoesNotRepeatARestoreThatFailed` and the two
tests `replacementAdopts…` fail without step 3. No test covers the missed deadline's race, or the ignored proposal.

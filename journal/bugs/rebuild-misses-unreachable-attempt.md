# A rebuild missed an attempt whose agents were all unreachable

**Found by:** a reading of the journal (by a model), and reproduced on real processes.

**Symptom.** A coordinator with five agents was killed, its directory was deleted, and the four agents of its running attempt were
killed. `--resume` ran the trial on the fifth and said "yes", although nobody had seen the first attempt's result.

**Cause.** Only an attempt's own agents knew of it until it had a finding.

**Fix.** Before attempts start, every reachable agent's marker lists them with their ledger's machines, until a coordinator has seen
them end. A rebuild gives each a directory, so its trial is [pending](unobserved-attempt-replaced.md) until those machines reply.

**Rejected.** Keeping every rebuild pending while any agent is unreachable: one dead machine would rule out "yes".

**Cost.** One request and fsync per agent for each batch of attempts that starts or ends. It was not measured on a large inventory.

**Test.** `CampaignRebuildTest.rebuildIsPendingWhileEveryAgentOfAStartedAttemptIsUnreachable`.

## An attempt that no reachable agent knew

**Found by** a developer (a model), as the remainder of that fix, and reproduced with a real coordinator.

**Symptom.** If every agent that the rebuild reached had missed an attempt's start, the attempt and its loss were omitted, and no trial
was pending.

**Cause.** The newest reachable marker counted as complete. Nothing on an agent shows whether it is.

**Fix.** The coordinator writes each marker to its state directory and to `marker.json` before the agents get it. `--resume` merges
those copies, also to select the campaign. If neither is as new as the agents', every trial is pending until each agent has listed its
attempts once, or has left the inventory. The marker carries the remaining agents to later runs.

**Rejected.** Majority quorums: a campaign could then start no trial while half of its inventory is down.

**Cost.** Two local fsyncs per marker, and one small file per campaign in the state directory. After the loss of both directories, a
dead machine delays "yes" until it is removed from the inventory. Trials still run.

**Remainder.** If no reachable agent has ever heard of the campaign, and both directories are lost, the command's inputs equal those of
a first night with dead machines. No rule can distinguish them, so it starts a new campaign (`rebuild-without-any-copy`).

**Tests.** `CampaignRebuildTest.rebuildFromStaleMarkersIsPendingUntilEveryAgentHasReplied`,
`rebuildKnowsAnAttemptThatNoReachableAgentKnows` and `deadAgentDelaysARebuildOnlyWithoutTheStateDirectory`. Each failed without the fix.

With two real agents, the rebuild from the stale one stayed pending and named the other. After that one's return, it counted 455 lost writes.

## Why `rebuild-without-any-copy` cannot be fixed

The inventory has the agents A and B.

| | History 1 | History 2 |
|---|---|---|
| While A is off | A campaign loses writes on B. The coordinator's machine is then replaced | Nothing runs. The coordinator's machine is installed |
| Then | A starts and B fails | The same |
| Command | `campaign --resume` in an empty directory | The same |
| Expected | No result without B | A new campaign on A |

In history 1, only B and the replaced machine ever received a byte about the campaign, so no additional marker would help. A's disk, the
new machine and B's silence are equal in both. Only two rules exclude the error, and both refuse ordinary runs: starting no campaign
while any agent is unreachable, or starting and resuming campaigns only with a majority, which stops a night on two machines when one fails.

The new campaign has its own ID and claims nothing about the old one, whose attempts stay on B.

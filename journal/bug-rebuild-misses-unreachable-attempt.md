# A rebuild missed an attempt whose agents were all unreachable

**Found by:** a reading of the journal (by a model), and reproduced on real processes.

**Symptom.** A coordinator with five agents was killed, its directory was deleted, and the four agents of its running attempt were
killed. `--resume` ran the trial on the fifth and said "yes", although nobody had seen the first attempt's result.

**Cause.** Only an attempt's own agents knew of it until it had a finding.

**Fix.** Before attempts start, every reachable agent's marker lists them with their ledger's machines, until a coordinator has seen
them end. A rebuild gives each a directory, so its trial is [pending](bug-unobserved-attempt-replaced.md) until those machines reply.

**Rejected.** Keeping every rebuild pending while any agent is unreachable: one dead machine would rule out "yes".

**Cost.** One request and fsync per agent for each batch of attempts that starts or ends. It was not measured on a large inventory.

**Limit.** If every agent that the rebuild reaches was unreachable when the attempt started, none holds a trace of it.

**Test.** `CampaignRebuildTest.rebuildIsPendingWhileEveryAgentOfAStartedAttemptIsUnreachable`.

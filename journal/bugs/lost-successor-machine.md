# The loss of two machines gave a safe profile a loss

**Found by** the trial simulation: seed 2,300,833, which had guided no fix.

**How it showed.** Under safe semi-sync, the manager's machine was lost after a promotion, so the old primary was never demoted. The successor's machine was lost next.
The final read went to the old primary, and 1,727 writes that it lacked were reported lost. The loss of a machine should cost only a rerun.

**Cause.** The controller read the only writable node that it could reach, even a former primary whose successor was merely out of reach.

**Fix.** Before the final read and each round's read, the controller polls the agent of every silent successor. If a failed or silent machine, a stopped process
or a harness step on its links, or a step that a failed machine left unfinished (seed 3,158,498), explains the silence, it waits up to `failover.deadline` for the successor. Then the read fails as `no_primary`, exactly as if the
old primary had been demoted: a lost machine excuses that, and anything else leaves the round unresolved. No finding is published, and no restore
overwrites the successor. After a step's kill, a crash on a working machine or an unexplained silence, the former primary is read, and the successor's acks are lost.

**Rejected.** The rules could discount such a read afterwards. They would have to class the successor's acks as present, although no read returned them.
A recording of 0.2.0 therefore keeps this false loss, and the changelog names it.

**Cost.** A loss that only the former primary's rows would have shown is not counted, as with any read that a lost machine prevents.

**Tests.** `UnreachableSuccessorTest` for both reads, `UnreachableSuccessorsTest` for the rule, and the seed in `ShortSimulationTest`.
They replace the expected failure in `SuccessorRulesTest`, whose recording no controller writes any more.

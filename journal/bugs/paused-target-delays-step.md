# A paused replica delayed its own step and left the primary idle

**Found by** the trial simulation: seed 5,394,683 broke `ZERO_LOSS_NEEDS_LOAD`.

**How it showed.** A synchronous replica's machine paused for 957 ms before its kill arrived. The round was `zero_loss` with 124 acks for
177 scheduled writes. It was shown only in virtual time.

**Cause.** The [delivery rule](pause-during-step-delivery.md) probed only the primary's agent, which answered at once.

**Fix.** If a step does not target the primary, the probe also waits for the targets' agents, and a target's silence before the marker
counts like the primary's. Targets of earlier steps are exempt: a first version without that exemption made undisturbed simulated
rounds inconclusive.

**Cost.** One further request to each target's agent for a slow step.

**Tests.** `TargetPauseSimulationTest`, seen to fail, which also covers an asynchronous replica and a planned silence. The seed is in `ShortSimulationTest`.

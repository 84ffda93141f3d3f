# An agent's pause of 25 to 40 s ruled out "yes"

**Found by** an independent tester (a model), with SIGSTOP on one of three agents during a fault.

**Cause.** The lift of a link step timed out once, so the round had no end of its effects and got `not_settled`. The pause was too
short to count as a lost machine, so the round was unresolved.

**Fix.** A lift that timed out is repeated for the agent's lease. Meanwhile a new primary gets an intermediate read, also in a trial
with one round. Excluding the round lost, because a timeout would then lead to "yes".

**Cost.** The round waits up to 60 s longer for an agent that stays silent.

**Test.** `MachineFailureTest.liftIsRepeatedUntilASilentAgentReplies`, which fails without the fix.

# A moved controller shifted the times of earlier events

**Found by** the campaign simulation: seed 100,295.

**How it showed.** The machine of the controller and the workers paused for 24 s in round 3. The workers' earlier events then had times 18 s too early, so the finished
round 1 became `unread_primary` with bounds of 0 to 288. Such a shift can also hide a primary that only its acks reveal.

**Cause.** The ledger's key of a machine's clock offsets was the agent's index in the plan, which a move of the controller changes. The successor got another machine's offsets, or none.

**Fix.** The key is the name of the machine's first process other than the controller. It costs a few bytes per offset.

**Test.** `DirectedSimulationTest.movedControllerKeepsTheTimesOfEarlierEvents`.

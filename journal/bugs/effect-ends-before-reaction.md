# A promotion just before a step ended its effect

Seeds 128490 and 7308720 of the trial simulation violated `EFFECT_LASTS_UNTIL_REACTION`.

In 128490 the simulation's truth was wrong: it took the end of one node's apply stall for the end of all. It now records each node's.

In 7308720 a node was promoted 54 ms before the last step, and first polled 10 ms after the step began. The controller took that
promotion for the reaction, and lifted a disk delay 262 ms before the failover that it caused. The controller now probes every node once a
lasting effect has begun, and only a promotion after that probe is a reaction. A promotion during the injection therefore costs
a wait until `failover.deadline`.

Both seeds are in `ShortSimulationTest`. Any change of timing gives a seed another trial, so
`FaultStepsTest.promotionJustBeforeAStepDoesNotEndItsEffect` scripts the second.

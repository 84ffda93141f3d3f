# A peak of `load.stages` hid an idle primary at the first step

**Found by** an independent tester (a model) of the evidence of load.

**Symptom.** The load alternated between 4,000 and 50 writes/s, and a proxy held the requests between the peaks. The primary was idle for about 2 s
before each power cut, and 4 of 5 rounds were `zero_loss`. With load, all 5 lost writes.

**Cause.** Before the first step, only the share of acks in a 5 s window was checked. That bounds the idle time only at a constant rate.

**Fix.** The watch for an idle primary starts at the last sample with an ack before that step. In the tester's trial, all 4 idle rounds now have
`insufficient_acks`; with load, none has.

**Cost.** Idle time before and after a first step now adds up. No idle step was recorded in 21 ordinary rounds.

**Test.** Three cases of `IdlePrimaryTest.countsTheIdleTimeBeforeTheFirstStep` failed without the fix.

# A late flag could hide a power cut's loss

**Found by** a reading of the code (by a model).

**Symptom.** Each machine clears its own flag. A replica with a later flag than the primary's completes its pending fsyncs, so
a round under `remote_write` could be `zero_loss`. The same holds for a flag long after the drop of the packets.

**Cause.** The intervals were recorded, but no rule read them.

**Options.** The controller's bound, from its request to the last reply, includes the wait for every thread to stop. It was 281 to
2,408 ms under load, so a rule on it would reject rounds whose flags were close. `cut_at` depends on the machines' wall clocks.
A cut at an agreed future instant cannot follow an ack. None of these was built.

**Fix.** The `power_cut` event has the flag's age, which gives the flag's time on the load's clock. `PowerCutRule` makes a round
inconclusive above 100 ms. That limit is a judgment: uptimes have steps of 10 ms, and requests travel for different times.
The known issue `power-cut-skew` covers the rest. Closing it would need a volume that can undo the fsyncs after the primary's flag.

**Test.** `EvidenceRulesTest.machinesMustLosePowerTogether` and `flagMustFollowTheDropOfPackets`.

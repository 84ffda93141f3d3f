# A late flag could hide a power cut's loss

**Found by** a reading of the code (by a model).

**Symptom.** Each machine clears its own flag. A replica with a later flag than the primary's completes its pending fsyncs, so
a round under `remote_write` could be `zero_loss`. The same holds for a flag long after the drop of the packets.

**Cause.** The intervals were recorded, but no rule read them.

**Options.** The controller's bound, from its request to the last reply, includes the wait for every thread to stop. It was 281 to
2,408 ms under load, so a rule on it would reject rounds whose flags were close. `cut_at` depends on the machines' wall clocks.
A cut at an agreed future instant cannot follow an ack. None of these was built.

**First fix.** The `power_cut` event had the flag's age, and a rule rejected rounds above 100 ms. Uptimes have steps of 10 ms, so it could be no
stricter, although the PostgreSQL preset delays fsyncs by only 50 ms. The rule also passed a step whose events were missing.

**Fix.** The cut is scheduled after all, by `SynchronizedCut`. The shared word holds a time instead of only a bit, so that no thread has to wake up
punctually on a busy machine. The same time bounds the lead of the packet drop to 4 ms, which made that rule unnecessary. The measured skew
is part of the step's observation, so it cannot be missing from a confirmed step, and the limit is the design's 5 ms.

| Rejected | Why |
|---|---|
| The replicas first, the primary last | The primary then syncs and replicates to survivors for longer. No order is harmless for every preset |
| Stall all fsyncs, then cut | It pauses the targets beforehand, which changes the fault |
| Round trips alone | They prove nothing below the round trip, so every cut in a distant region would be excluded |
| The same schedule for remote workers | A worker that stops early by its clock's error lets replication catch up, which hides a loss. One that stops late only adds writes that were really lost |

**Cost.** A cut of several machines follows its trigger by 200 ms. Below about 100 writes a second, it then [missed the delayed fsync](multi-machine-cut-misses-fsync.md) that an `ack` trigger aims at.

**Test.** `PowerCutSkewTest`, `PowerSupplyTest` and `EvidenceRulesTest.machinesMustLosePowerTogether`.

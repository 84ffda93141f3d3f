# A busy agent's power cut timed out after its instant

**Found by** trials under overload, in the search for [another bug](exit-during-power-cut.md).

**Symptom.** Rounds were `fault_missed` with "no reply within 5s", although the power had gone in time. With two thirds of a core for each trial,
a cut of three PostgreSQL nodes took 6 to 9 s in all. With less, 3 of 12 failed in this way.

**Cause.** Every part of the cut had the 5 s of an ordinary step. The later parts wait for each process to confirm a link rule, scan `/proc` for each
target, and reload each volume's file tree.

**Fix.** The targets are stopped and without power by then, so those parts get up to 30 s while the agent answers probes. A silent agent still fails the step after 5 s.

**Not changed.** The instant itself keeps its 5 s, as does every other step, because the evidence of load assumes that an effect follows its marker soon.

**Tests.** `PowerCutOrderTest.responsiveAgentMayTakeLongerForThePartsAfterTheInstant` and `LinkFaultsTest`.

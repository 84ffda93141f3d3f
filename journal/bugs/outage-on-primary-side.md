# `zero_loss` while the workers on the primary's side were idle

**Found by** a developer (a model), from a tester's lead: a Patroni round was `zero_loss` with one of two workers idle for 6 s. That recording was not available. If both workers
reached the primary, it had half of the load and the verdict stands.

**How it showed.** A partition of 51 s left one of four workers with a built-in semi-sync primary, whose fallback timeout was 50 s. That lost 71 writes. With that worker cut off
from the ledger for the last 6 s, the trial was `zero_loss`. With two workers, one trial was `under_load`, but only just: 1,178 ms against a limit of 1,000 ms.

**Cause.** Outages and stalls were judged on the sums of all workers, although only some could reach the old primary.

**Fix.** While a link step leaves only some workers with the primary, `PrimarySideWatch` also measures their outage and their stalls alone. The trial is now `under_load`.

**Cost.** Such a round is `under_load` if those workers miss over 1 s of their load. Three undisturbed `split-brain` rounds stayed conclusive.

**Test.** `DirectedSimulationTest.outageOfEveryWorkerAtAStepIsUnderLoad` with `OUTAGE_ON_PRIMARY_SIDE`, seen to fail without the fix.

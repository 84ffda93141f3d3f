# The simulation's truth searched compressed decisions

**Found by** a developer (a model): seed 2,206,647 of `ShortSimulationTest` broke `FINDINGS_COVER_TRUE_LOSS` from commit 2bae681b on.

**Cause.** The truth looked for a read's name in the ledger's decisions, which that commit compressed. It found none, and put hidden rows in round 3 instead of round 1. The product was right.

**Fix.** It decompresses them first. The invariant is unchanged, the seed passes again, and there is no cost.

# Where the night's time goes

## Questions that need many machines

A 32-core machine holds five full trials, so it cannot show these:

1. How long does the whole night take when all 300 trials run at once, how long is its tail, and which machines make it?
2. Do format 8, continuations and ledger replacement hold with 900 ledger nodes, real links and machines that vanish?

The smallest cluster that answers them runs every trial at once. A rehearsal of ten minutes on a few machines first finds the densest
packing that keeps the rounds conclusive.

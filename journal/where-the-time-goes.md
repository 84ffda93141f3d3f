# Where the night's time goes

## Questions that need many machines

A 32-core machine holds five full trials, so it cannot show these:

1. How long does the whole night take when all 300 trials run at once, how long is its tail, and which machines make it?
2. Do format 8, continuations and ledger replacement hold with 900 ledger nodes, real links and machines that vanish?

The smallest cluster that answers them runs every trial at once. A rehearsal of ten minutes on a few machines first finds the densest
packing that keeps the rounds conclusive.

## The rehearsal

Twelve trials of 20 million writes and 12 rounds ran on `e77c9385`: two on each of four 3-core machines, three on a 4-core machine and one on
a 2-core machine, with the ledger nodes on three more. The shared machines were 67 to 82% busy, and 142 of 144 rounds were conclusive. Both
others were first rounds on one machine, where the harness delayed a step while the JVMs compiled. The night therefore runs two trials per
3-core machine, which costs about 710 core-hours instead of 900.

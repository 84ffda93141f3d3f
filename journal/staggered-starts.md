# Staggered starts

## Problem

Each trial reserved its final size from its first second. The night needed 505 GB for 42 trials at once, although their files grow
almost linearly and are half that size on average.

## Options

| Option | Result |
|---|---|
| Start a trial whenever the projected use fits | Never staggers, by reasoning: the first batch fills the disk at its end, so no trial fits beside it |
| One interval between starts for the whole inventory | Right for one machine. On four, the placer gave consecutive trials to one machine, whose later starts then blocked: 1.18 times the estimate in `StaggeredStartsTest` |
| An interval per machine, plus the projection | Built: 0.95 to 1.09 times the estimate in that test |
| Always stagger | The first and last hour are half empty. A campaign that fits at once, or that cores limit, would only take longer, so `StartSchedule` compares both |

## What it gains

`--dry-run` of `examples/night.yaml`, with the same estimate of one trial:

| Starts | Trials at once | Cores | Memory | Disk |
|---|--:|--:|--:|--:|
| As soon as a trial fits | 43 | 51.8 | 40.7 GB | 423 GB |
| Staggered | 46 | 55.4 | 43.6 GB | 290 GB |

The first guess was a factor of 0.5, and it is 0.69. Three more trials make up for the half-empty hours. The log and the ledger's files
take about a tenth of the size from the start. And a trial of 73 minutes is assumed to be full after 56, because nothing else bounds
its growth from above; each also gets 5% and 30 s more before its space counts as released.

## A disk must not fill

The projection fails if an attempt hangs or keeps its data. An overdue attempt therefore never counts as releasing its space, and the
limit follows the measured free space. That protects only later starts, so the youngest attempts also end when the free space covers
less than a twentieth of the running attempts' growth. Their finished rounds count. An adopted attempt holds its whole reservation,
because the new coordinator does not know its age.

The free margin was 15% of the disk. Disk use has no bursts, so it is now 5%, at least 1.5 GB and at most 15%.

# What a rerun may replace, and what a campaign may promise

## Problem

The first rules listed three reasons that survive a rerun (`anomaly`, `no_primary`, `multiple_primaries`) and let a
clean rerun replace everything else. A first attempt with 30,760 absent, uncovered writes therefore gave exit code 0 and
an upper bound of 0. So did an attempt whose read timed out after an old leader had taken over again. A campaign of
controls alone was `zero_loss`, and nights on differently configured servers were pooled.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Which attempts stay? | A longer list of reasons: each new reason would be replaceable by default. | A list of what may go. Absent evidence means that the fault began and the attempt stays. |
| How is an interruption known? | The message prefix, which any rewording breaks. | `Invalidity.cause` and `before_fault` in the recording. Format 1 has neither, so its interrupted attempts stay. |
| An unresolved attempt in the 95% bound | Leaving it out, which selects the sample by its outcome. | It counts as a loss: one clean trial and one unresolved give 97.5%, not 95%. |
| Recoveries in the bound | Failovers only: a fault that always recovers could never reach a yes. | Both are samples of their fault, and are displayed apart. |
| A repeated seed | Dropping the repeat. Real processes do not repeat their timing, and a dropped repeat could be the one that lost writes. | It counts, with a warning. |
| `load.rate: auto` in the pooling key | The measured rate: two nights would rarely pool. | The planned `auto` and its limit. Reports give the range. |
| Which measured rate a profile keeps | The first. If the cluster cannot sustain it, every later trial is degraded. | The first that was sustained at a fault. |
| `not_yet` in JUnit | Passed, which is green; an error, which fails a clean night that exits with 0. | Skipped. |
| Rewrites of `campaign.json` | A timer, which still rewrites after each slow attempt; an append-only file, which is a second format for every reader. | At most 500 batches, and at once after a profile's first bad outcome. `RewritePolicyTest` counts 500 rewrites for 100,000 trials, and 302 for 302. |

## Further holes of the same kind

Reading `report` and `--resume` for the same mistake found four more, each now a test:

- Pooling kept the first copy of an attempt, so an earlier copy's invalid record hid a loss whose recording arrived late.
- `--resume` reran a trial whose losing attempt had been deleted, and forgot the loss.
- If the servers change during a campaign, each variant has only some of the faults. Every planned fault now has a row
  in each variant, so that none gets a yes on a subset.
- An attempt that observed no server cannot be assigned to one variant with certainty, so it blocks them all.

## A wrong guess

I expected the stack trace on a full volume to be a wrapped exception in the coordinator. Filling a tmpfs during a
campaign showed 20 traces, all from the local agent's event log, whose stderr is the terminal.

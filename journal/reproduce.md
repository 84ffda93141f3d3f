# Reducing a loss and testing its fix

## Problem

A losing round has about ten drawn steps. Reducing one took manual work, and one clean rerun with a fix proved little. A loss is random, and a round costs about
ten seconds of a core or two, so ten minutes on 8 cores buy 200 rounds. Delta debugging, which trusts each test, does not fit that.

## Choices

Only the chosen options were built. The others were rejected by reasoning.

| Question | Choice | Alternative |
|---|---|---|
| What runs the trials | Single trials on one fleet | A campaign per batch needs no scheduler. But agents and the state directory remember campaigns, so each reproduced loss would rule out a later `yes`, and `report` could pool the clean rounds |
| How the timing varies | Each time becomes a range, so every round is a new sample, and the search moves to the geometric mean of the losing draws | One trial per fixed timing gives a quarter of the samples |
| How steps are removed | One trial per removal, then the best ones together, then new trials to confirm | Halving the list mostly gives invalid or harmless steps, because most lists end with the step that matters |
| Which share is reported | That of new trials after the search | The share that selected a candidate is too high |
| When a fix passes | No loss in 16 rounds or more, and Newcombe's interval of the difference below zero | The interval alone accepts two clean rounds against a loss in every round |
| What a fix runs against | The reduced steps, and the original ones | Only the reduced ones would hide a second cause that the reduction removed |

A candidate without a needed step can wait for `failover.deadline` in every round. A screening trial therefore ends after 1.25 times the usual length.

A stored report may not depend on where its directory is, because `verify` renders it again. Its command has the placeholder `DIR`, which the terminal's output fills in.

## Measured

`benchmarks/reproduce.py` has the cases.

| Case | Cores | Original | Result | Time |
|---|---|---|---|---|
| `commit-before-first-replica` | 8, four trials at once | 8 steps, 16 of 16 rounds | 5 steps, 16 of 16 | 515 s |
| PostgreSQL's cancelled commits, without a search | 4, two trials at once | 5 steps, 16 of 16 | `load.on_timeout=close` accepted: 0 of 18 against 18 of 18 | 392 s |
| A fallback after 300 ms, without a search | 4 | 3 steps, 16 of 16 | `fallback_timeout=never` accepted: 0 of 28 against 20 of 20, with downtime up from 1.44 s to 3.42 s | 286 s |

The second run was ended by a signal before the original steps had run with the fix, and still accepted it. An acceptance now needs such a round.
In the first, two minutes went to one batch, in which two candidates ran into their timeout. A screening trial could end as soon as its rounds decide it.
The benchmark's other cases have not run, nor has the rejection of a change on real processes, and the variation of timing has run only against the models of `StepSearchTest`.

A rejected fix still ran the rest of its batch of 12 trials. No trial starts after the first loss with the fix now: 2 instead of 12 with `--parallel 1`. Running trials
finish, because a cancelled one would add a reason to the report.

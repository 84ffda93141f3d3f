# The manual's layout

## Problem

The manual had been compressed to fit a word limit. A review found sentences that needed the code, such as "It is a new campaign if the previous one reached its deadline, or has another `--output`
that is idle or only moved". The changelog had over 40 unranked upgrade steps, and the measurements mixed runs of many commits.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Where are terms defined? | In one glossary, `concepts.md`. The walkthroughs also define the few that they need | A definition on every page, whose copies would drift apart |
| How are upgrade steps ordered? | Results that are no longer valid, then what every user must do, then one table per kind of user | By component. A reader then has to read all of it to find the one step that withdraws a `yes` |
| Measurements from one commit? | No. Each figure names its commit, or the commit that first recorded it. Replaced runs are in [a file of their own](earlier-measurements.md) | Measuring everything again. No idle machine was available, and figures from an overloaded one would have been worse |
| The first example of a failover tool | A complete repmgr setup | An invented `./failover` program with `faults: all`. It could not be run, and its 24 trials needed FUSE, kernel modules and a tool that fences |

Two models each rewrote half of the pages and then read the other half. Each still found sentences in the other's pages that it could not follow: about 20 in the guides, and 7 in nine of the reference pages.

## A first campaign from the manual

On `95ab930d`, the 29 lines of the repmgr walkthrough worked at the first try: one trial and a campaign of four, in 6 min 48 s. The writer was a model that had read the shipped recipe, so that is a lower bound.
The earlier page had no example of a daemon on each node, did not say that `setup` and `start` share a working directory, and did not say which faults work without fencing.

## Variants of the input files

203 variants of seven example files had other line ends, scripts, spaces and quoting. None caused a crash or was silently misread. For the server files, only the dry run's output and the
replication mode were compared. A `patroni.yml` with a tab or a no-break space gets "expected YAML" with the line, but without the cause.

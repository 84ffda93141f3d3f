# History segments: store what was observed, and judge it in one place

## The problem

Version 0.3.0 kept a loss alive after the ledger's death by storing conclusions. After each read the controller ran the rules on
everything so far, and left the `RoundFindings` with the agents under a revision number. Three other places published findings
without a revision: a missed failover, damage that a restore found, and a failure that ended the rounds. Those became
`permanent_reasons`, which every later merge kept. That had four costs.

- **A stored conclusion cannot be corrected.** In trial seed 8,429,778 and campaign seed 164,069, a controller published
  `restore_failed` for round 1 and then lost its machine. Its successor saw that machine failure, which explains the restore, so the
  result had a clean round 1. The published reason stayed, and would have ruled out a "yes" had the ledger died next.
- **An invalid recording held no evidence.** It had the findings, and none of the writes or rows behind them, so neither `analyze` nor
  an auditor could recount them.
- **Each read judged all earlier rounds again,** on the controller and before the restore: 0.6 s in the first hundred rounds of a real
  trial, and 3.6 s after 600.
- The controller wrote one conclusion back as an observation (`primaries_verified`), and others as summaries and as the cause of a failed
  final read.

## The design

A segment is an ordinary recording of one round, in a ZIP file. The controller builds it from what the ledger has committed and
copies it to the agents, and the coordinator copies it from them. Nothing merges conclusions: the checker joins the segments and
applies the usual rules. The controller no longer runs the rules between rounds.

| Kind | Published | Why |
|---|---|---|
| `closed` | After the round's read, before the restore | It never changes. A store refuses a second one for the round |
| `open` | After an intermediate read, a missed deadline, damage, or an early end | These must outlast the ledger before the round has its read. The round's latest segment applies |
| `sealed` | After a final read that lacks an ack | It is the whole recording, because the commit can still fail |

Two observations are published before the ledger has them, since they matter most when it is failing: damage, and the expiry of the
deadline. The join takes both from every segment of the round, so a successor that never saw them cannot hide them.

A successor publishes the end of the rounds again, with what it has observed since. That fixes both seeds. Moving the rule into the
checker was not enough: the first version still failed seed 8,429,778, because the newest segment was the predecessor's.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| What a segment holds | A `Recording`. Origins and samples, which were added at the same time, needed no line of segment code, and optional tables for applications' writes or purged log ranges will need only their join | A record with its own codec: a second format to keep readable for ever |
| Gaps | An agent answers with its number of closed rounds, and the controller sends the missing ones | Self-contained segments with a stand-in for the previous round. The stand-in would have been an invented observation in the stored recording |
| Where the segment is committed | Its parts already are: the round's decision, the roles, the rows and the workers' streams. Any controller can rebuild it | A second copy in the ledger. At 16 KB a round, 1,000 rounds exceed its 8 MB for decisions |
| A repeated final read with less loss | The successor copies the earlier sealed segment and aborts, and the coordinator builds the recording | Committing an invalid recording with the earlier findings in it, as before. That is a stored conclusion |
| A machine that returns with segments after the invalid recording was written | The coordinator builds the recording again from all segments | Never rewriting it. The late loss would then be outside `recording/`, the only input of `result.json` |

## The cost of a round

`RunningFindings` judges a new segment on a window of three rounds. The first supplies the cut and the count of older rows, the second
is judged for the last time, now that the restore has made every node reply, and the third for the first time. It carries two things:
the acks that earlier rounds lacked, so that a write counts once, and the number of present acks, which an unverified primary may
have lacked. Older rows are still checked, because each read counts them and lists those that are missing.

`benchmarks/run rounds` has 400 clients, each of which loses one write per round. These are CPU milliseconds, as the median and range of three
runs on a 32-core machine that was overloaded. The figures for round 10 include JIT compilation.

| Work | Round 10 | Round 100 | Round 1,000 |
|---|---|---|---|
| The checker on a new segment, with decoding | 41 (38 to 77) | 57 (51 to 66) | 30 (17 to 33) |
| The rules on the whole history, which now run once, at the end | 82 (57 to 106) | 435 (271 to 578) | 4,608 (4,191 to 6,169) |
| The controller's selection of the round's writes and rows | 2.8 (2.7 to 5.4) | 14 (13 to 14) | 82 (67 to 82) |

The controller's share grew because a range set is decoded from its start, and every earlier origin was searched. An index entry per 128 ranges, a union that copies the encoded
words, and a search from the latest origin together gave 1.9, 7.8 and 1.7 ms, against 2.3, 7.2 and 62 ms beside them, in one run each on a loaded machine.

The benchmark also showed that the rules on the whole history were quadratic. At round 1,000 they took 160 s, in one run. Carrying the counted
writes from round to round gave 28 s, and no longer intersecting each read with all absent writes gave 4.6 s.

The controller's share still grows, because a range set has no index and is decoded from its start. It also fetches the agents' events
from their start in each round. An index would enlarge every set to save 0.3% of a core at the thousandth round of 27 s, so it was not built.

`RunningFindingsTest` guards this by counting loaded segments and allocated bytes at rounds 10 and 1,000.

## Old and new side by side

The old computation ran beside the segments in 1,500 simulated trials, at each publication that both make. In over 6,500 comparisons
the findings of every round were equal, down to the lost ranges and the texts. A first run showed 29 differences, all from the
comparison itself: the simulation repeats a trial without its machine failures under the same attempt ID, which overwrote the old results.

The simulation now also compares the window with the whole history after every segment. That found two differences.

- **Seed 17.** An unverified primary's upper bound counted 18 older writes that had already disappeared. The carried count is now that of the present acks.
- **Seed 1,347.** A lost write returned two rounds later. The whole history adds `anomaly` to the round that lost it, which has left the window. That
  round is a loss either way, so the invariant allows exactly this. The same holds for a duplicate or a rejected row of an old round that appears much later: the
  result has it, and the running findings do not.

## What is still stored

The `reason` and `cause` of an abort say why lossmeter ended the attempt. They record an action, and `analyze` does not revise them.
`round-findings/` and the campaign's manifest are outputs of the checker, like `result.json`.

A later change can keep a lost machine's finished rounds with their verdicts. A closed segment has the round's steps, samples, markers,
roles and reads, so only the events of machines without a worker or the built-in manager must be added before `RoundRules.checkEvidence` can run on it.

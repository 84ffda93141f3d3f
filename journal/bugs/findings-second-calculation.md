# Running findings differed from the result

An independent tester (a model) of the verdicts found three wrong answers in `status`, in invalid attempts and in
`writes --class lost`.

| Input | Answer | Truth |
|---|---|---|
| `split-brain`, and the new primary pauses for 3 s | 2,459 lost writes, all of them on the new primary | 1,613 other writes |
| Each round has a wiped primary, and then a failback | 21,428 lost | 12,872, of which 5,913 were listed in several rounds |
| A wiped primary of round 2 serves clients and is not read | Upper bound 4,256 | At least 12,738 |

## Cause

The controller gave the rules a selection: one round's writes, the previous settled read and, for an intermediate read, no
steps and no events. The rules therefore did not know what earlier primaries had lacked, or which older acks existed. Versions
of a round were merged by their maximum, so a later and better one corrected nothing.

The simulation compared no published finding with the truth, except by counting losing rounds. The oracle checks findings only
in campaigns whose rounds have one promotion each, where the selection is sufficient.

## Fix

`RunningRecording` gives the rules the whole recording up to the last read's cut. Each publication has a revision that the
ledger decides, and the highest revision of a round replaces the others. A missed failover, a failed read or restore and a
damaged node have no revision, and survive every merge as `permanent_reasons`.

Adding the missing sets to the selection was rejected, because each new rule would need its own addition.

The cost grows with the trial. On the recording of a full-size trial (200 million writes, 120 rounds), the last of its
calculations took 0.9 to 2.2 s in three runs on a busy machine, with the quick compiler and a heap of 512 MiB. Each restore
waits for one. The rules held about 80 bytes per client and round on synthetic recordings.

## Tests

`PublishedFindingsTest` scripts each input, and `RoundFindingsRevisionTest` covers the merge. `FindingsChecker` adds four
invariants to the trial simulation. With the former controller, 37 of about the first 1,250 seeds violated them.

## Stored attempts

An invalid attempt of format 3 has only its published findings. `RepeatedFindings` counts each listed write once, which corrects the
fixture `repeated-findings` from 20,279 to 12,260 (`Format3Test`). A discarded read and a low upper bound cannot be corrected
without the reads.

# Three of 200,000 fresh seeds failed

**Found by** the trial simulation, on seeds 5,300,000 to 5,499,999 of 01d5f731.

| Seed | Invariant | How it showed |
|---|---|---|
| 5,354,128 | `FINDINGS_LIST_ONLY_TRUE_LOSS` | Two writes were listed as lost |
| 5,394,683 | `ZERO_LOSS_NEEDS_LOAD` | 124 acks for 177 scheduled writes |
| 5,400,126 | `FINDINGS_COVER_TRUE_LOSS` | Bounds of 184 to 184 for 231 lost acks |

**State.** Open as `failing-simulation-seeds`, with expected failures in `ShortSimulationTest`. The causes are not yet analyzed.

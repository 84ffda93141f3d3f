# Showing that each miscount fails on the release

Most regression tests use classes that 1a0fc0f lacks, so `oracle/regressions/run` drives a launcher instead. A check
that fails there proves nothing until its summary shows the original defect. Four first versions did not:

| First version | On 1a0fc0f | Replacement | On 1a0fc0f |
|---|---|---|---|
| Unread replies through the oracle's seeds | Failed in 1 of 12 trials | A packet capture, up to four pauses | Failed in 3 of 3 runs |
| `autocommit=0` on MariaDB | Passed | MySQL | See the next row |
| MySQL without the semi-sync plug-ins | Set-up timed out | With them | 761 falsely lost |
| A link step whose dead peer stays down | `final_read_failed` | The peer restarts | `zero_loss` |

One variant still gave `zero_loss` on dfda66c: a hook that does nothing, after a kill of the primary. The manager's fence
changed the hook's targets. After a step that may cause an election, a hook now needs a process change that the step does
not explain. That change left external managers alone, because their hook may be the one that promotes.

On e238c74, 30 of 31 checks passed. With one write per commit, MySQL acknowledged a third of the 1,000 writes/s of
`stall-ends-early.yaml`, which then lost 1,022 writes instead of at least 2,000. The limit was not lowered.

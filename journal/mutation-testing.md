# Mutation testing of the rules

## Problem

At `df14437`, 48 of 582 mutants of `checker/rules` survived its tests. Three checks in `FailoverRules` could be deleted
without a failure. The run was not repeatable, because its command was not in the repository.

## Choice

`mvn -Pmutation test -pl checker/rules -am -Dthreads=4` runs PIT with its default mutators, against that module's own tests.
It takes about 25 CPU-minutes, so CI does not run it. The simulation could kill further mutants, but a unit test names the
rule that broke.

| Run | Mutants | Survived or uncovered |
|---|---|---|
| After the rules were rewritten (stopped early) | 1,119 | 41 |
| With tests of the boundaries between tenures | 1,305 | 9 |
| After further rules for early ends and ack runs | 1,389 | 17 |
| With their tests (`3ed7804d`) | 1,389 | 3 |

## Remaining mutants

| Method | Mutant | Why it changes no count, bound, verdict or answer |
|---|---|---|
| `HarnessFailureRules.hasFailedLedgerMajority` | `>` becomes `>=` | A ledger has 3 or 5 nodes. Without a topology it has 0, and then both branches of the caller select the same failures |
| `LoadRules.checkAcks` | Swaps two details | Both have the reason `insufficient_acks`; only the wording differs |
| `PrimaryRules.findOverlapAfterRead` | Drops the filter by round | The tenure is neither the first nor the last of its round, so no other round has a read of it. The filter only saves time |

One mutant of the loop condition in `Cuts.findCut` times out, which PIT counts as detected.

Later rules on silent successors and power cuts left six more survivors on `77f93baf`. Their boundaries now have tests, and a rerun
of `RoleHistory` and `PrimaryRules` leaves only the mutant listed above.

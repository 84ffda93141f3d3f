# Suggested fixes that did not end as `zero_loss`

**Suspected by** a reading of the journal (by a model). Both cases ran once more with their printed commands, on an overloaded machine.

| Case | With the fix | Cause |
|---|---|---|
| `restarted-primary` | No loss, `fault_missed` | Its link step misses the same link without the fix |
| `log-only` | No loss, `insufficient_acks` | Synced commits sustained 158 of its 1,000 writes/s. The report still warns of MariaDB's dropped relay log, which no setting prevents |

The second row showed a defect. A trial's "Test the fix" also stated a rate that `load.rate: auto` had measured under the unsafe
settings. It now measures again, as a campaign's command already did. Test: `DiagnosisTest.fixMeasuresAnAutomaticRateAgain`.

`grade_fix` in `benchmarks/causes` excused any step without effect. It now excuses only steps that the losing trial missed too. Its other
exemption needs the remaining loss to have exactly the one cause that the report announced, and stays. Test: `test_causes.py`, which fails without the first condition.

A fix may include settings that did not cause this loss, because each removed mechanism exposes the next; see [loss-causes.md](../loss-causes.md).

**Checked again** by a developer (a model), who ran both printed commands and found no further defect. `log-only` lost 781 writes to
MariaDB's dropped relay log, the one cause that its report had announced. `restarted-primary` lost none. Its step stalls a link
between the old and the new primary that never has a connection, which docs/faults.md defines as `fault_missed`.

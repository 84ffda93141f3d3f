# Not reproduced: a killed worker leaves acks of over 100 ms uncovered

**Suspected by** a reading of the journal (by a model), which has replies of 140 and 160 ms on overloaded machines.

Three trials of `oracle/run campaign --suite worker_kill` on one busy core left 106, 107 and 173 writes uncovered, where 100 ms of
traffic are 150. All were in flight, and none had been acknowledged. Nothing was changed. A write is uncovered until the ledger
commits its outcome, so a slow database or ledger leaves more, within `ledger.reservation`. The loss bounds include those writes.

# Not reproduced: a killed worker leaves over 100 ms uncovered

**Suspected by** a reading of the journal (by a model), which has replies of 140 and 160 ms on overloaded machines.

`oracle/run campaign --suite worker_kill` ran on one busy core. Its first two trials left 106 and 107 writes uncovered, where 100 ms
are 150. A third, on four overloaded cores, also passed. Nothing was changed. An ack is uncovered until the ledger commits it, so a
stalled ledger still leaves more, within `ledger.reservation`. The loss bounds include those writes.

# A lost machine left the peak rate's reservation uncovered

A reading of the code (by a model) found that reservations were sized for the highest stage, or for the limit of `load.rate: auto`.
The manual bounds them by the writes that the clients send. At 500 writes/s that bound is 863 for ten clients, and a simulated
worker left 3,185 to 20,039 uncovered. The loss bounds held, but were too wide.

`ReservationWindows` now sizes them for the writes that the schedule has in the next `ledger.reservation`. Such loads therefore
bridge a ledger stall no longer than a fixed rate does. A reservation cannot shrink, so the slack of a higher rate remains until it
is used: 2.5 s after a fall from 20,000 to 500 writes/s, 962 numbers were uncovered.

Test: `WorkerTest.lostMachineLeavesOnlyTheCurrentRatesReservationUncovered`.

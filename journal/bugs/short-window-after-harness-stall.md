# A short load window hid a harness stall

Seed 1032673 of the trial simulation gave `zero_loss` to a round with 131 acks for 290 scheduled writes. Rounds under 5 s apart
have a shorter load window, and this one began just after a gap of the controller during the restore. A reading of the journal (by
a model) suspected the same of a worker or the ledger.

A gap in the 5 s before a fault now gives the window its full length. So do more than 250 ms of dropped writes during the
restore, which delays that round by up to 4 s. A ledger stall at the restore's end already did.

A window that was marked again, because a pause had made it too long, was also not checked. It is now repeated while its load falls
short, like the first.

A second fix moved the simulation's start of the steady load to the restore's confirmation. That only weakened `ZERO_LOSS_NEEDS_LOAD`, and was reverted.
The restored invariant found seed 3,194,743, in which a worker stopped as the restore ended. Counters that arrive over 250 ms late now give the window its full length too (`ShortSimulationTest`).

Tests: `RoundsTest.harnessStallDuringARestoreGivesTheNextLoadWindowItsFullLength` and
`LoadObservationTest.campaignRepeatsARenewedWindowWhoseLoadFellShort`.

# The controller's heap did not hold an accepted trial

**Suspected by** a reading of the journal (by a model).

**Symptom.** An async trial had 100,000 unskewed clients, 20 rounds, 10,000 writes/s and `conditions.timeout_share: 50%`. Its
controller filled its heap of 1,000 MiB in round 14, and was still collecting garbage in that round's read after 5 minutes.

**Cause.** The heap grew by 256 bytes per client and round. The rules hold each client's ranges of every read's state and log, and
its markers: 791 MB were live in round 10, and 909 MB in round 13. Placement reserved a fixed 192 MiB.

**Fix.** The heap grows by 3 KiB per client and round, and placement reserves 2 KiB if that exceeds the 192 MiB. A night's trial
reserves what it did.

**Tests.** `RoleCommandsTest.controllerHeapHoldsTheLargestAcceptedTrial` and
`TrialDemandTest.controllerReservesMemoryForItsClientsAndRounds`.

# A ledger machine that returned delayed the next restore

**Found by** the trial simulation: seeds 41,010,419 and 42,004,624 broke `LEDGER_MINORITY_CHANGES_NO_VERDICT`. Every verdict was right for its own run.

**Cause.** The restore waited, for up to 2 s, until the returned agent had the segments that it had missed. That shifted the later faults.

**Fix.** An agent that hosts only ledger nodes catches up in the background.

**Test.** `MachineScenarioTest.returnOfALedgerMachineDelaysNoRound`.

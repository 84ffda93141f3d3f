# A kept round has no final read

**Found by** a review of the manual's caveats (by a model).

**Suspicion.** The finished rounds of an invalid attempt count as clean, although no read of all rows followed them.

**Result.** It was right in two ways, and both are fixed: kept rounds omitted [unexpected rows](kept-rounds-drop-unexpected-rows.md), and their state [was not compared with their log](read-does-not-state-its-log.md).
A lost older write needs no final read, because each round's read [accounts for all older rows](../older-rows.md), within [two stated limits](older-row-change-undetected.md).

**No fix is possible** for what happened after the last read. The machine that could show it is lost, and the round in which it would count is repeated.

**Test.** `FindingsChecker.checkKeptRound` ends every simulated trial after its last closed segment, and compares each kept round with the full result. It exempts only an anomaly that no read under load returned.

# Without an inventory, an earlier loss did not count

**Found by:** a reading of the manual's caveats (by a model), and reproduced on real processes.

**Symptom.** A campaign without an inventory lost writes, and the next one answered `yes` for the same system.

**Cause.** `EarlierCampaigns` returned at once without an inventory. A running attempt's unresolved round, and a running control's loss, were also in
no manifest, so killing the coordinator hid them.

**Fix.** Every campaign reads the state directory, and the manifest gets those findings while their attempt runs. `demo`, the oracle and the
regression checks use state directories of their own.

**Cost.** An experiment that loses writes without `expect: loss` now counts against later campaigns with the same settings, as it did with an
inventory. A campaign of 0.3.0 still counts only in a report that includes it: its manifest does not say which system lost writes.

**Test.** `EarlierFindingsTest.killedCampaignsLossCountsAgainstACampaignWithoutAnInventory` and `KnownFindingsTest`.

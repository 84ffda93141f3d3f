# Replacing the agents forgot a loss that no coordinator had collected

**Found by** an independent tester (a model) of the findings.

**Symptom.** Monday's coordinator was killed before its loss. Tuesday read that loss from the agents. After their replacement, Wednesday gave `yes`.

**Cause.** Only the findings of a manifest were copied to the state directory.

**Fix.** A finding that a later campaign reads from an unsealed campaign's attempt is merged into that campaign's manifest in the state directory.

**Test.** `EarlierFindingsTest.lossThatNoCoordinatorCollectedOutlastsTheAgents`.

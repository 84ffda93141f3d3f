# `data --prune-all` deleted the only recording of a loss

**Found by:** an independent tester (a model) of the operator's commands.

**Symptom.** The coordinator was killed, and its attempt committed a loss of over 500 writes. After `data --prune-all`, the resumed campaign reran the
trial and answered "yes".

**Cause.** The command refused only running attempts. The resumed coordinator took the agents' replies for proof that nothing had been found.

**Fix.** The command skips and names every attempt that the campaign's latest manifest lists as open. If it cannot tell which manifest is the latest,
it skips all attempts of an unsealed campaign. `--attempt` still discards such an attempt, because that is how the operator declares its machines
lost, but not if the remaining copies show a finding that no manifest has. Nothing is deleted on an agent that fails to list its attempts.

**Same mistake elsewhere.** `data DIR --prune-all`, and the copies on a machine that returned after the seal. An agent also evicted those
after seven further campaigns. It now keeps the copy of an attempt without counts if that shows more than the manifest.

**Rejected.** A tombstone with the finding. The campaign would then refuse to resume, because the evidence is gone.

**Cost.** The command downloads and judges the copies of open attempts and of those without counts.

**Tests.** `FailedCollectionTest.pruningKeepsTheCopiesOfAnUncollectedAttempt` and `operatorCanDiscardAnUncollectedAttemptWithoutAFinding`,
`EvictionTest`, `PruneCheckTest`.

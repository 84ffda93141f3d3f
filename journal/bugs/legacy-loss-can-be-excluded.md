# `--exclude` set aside a loss of 0.3.0

**Found by** a review (by a model) of the [fix that counts such losses](legacy-loss-not-counted.md). It was in no release.

**Symptom.** A campaign of 0.3.0 had lost writes, and its output directory was gone. A later report called that "an unresolved round", and gave `yes` with `--exclude`.

**Cause.** A known loss needs a fingerprint, so one without it was listed among the unresolved rounds, all of which can be excluded.

**Fix.** That entry now has `loss: true`. It is never excluded, and the answer calls it a loss. A null fingerprint in `known_losses` was rejected, because programs rely on that field.

**Cost.** If that loss was another system's, the user must restore its directory, or delete its manifest as for any finding that is to be forgotten.

**Tests.** `KnownFindingsTest.exclusionSetsAsideNoLossOfAnUnknownSystem` fails without the fix. `EarlierFindingsTest.lossOfVersion030CountsUnlessItsDirectoryShowsAnotherSystem` had asserted the bug, and now requires exit code 5.

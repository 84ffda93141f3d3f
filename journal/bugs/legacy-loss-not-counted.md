# A loss of 0.3.0 did not count against a later yes

**Found by** the developer (a model) who made [the state directory's findings count](local-campaign-forgets-loss.md).

**Symptom.** A campaign of 0.3.0 lost writes. A later campaign of the same system, or a report without the old one, gave `yes`.

**Cause.** The manifests of 0.3.0 list their findings without a fingerprint, so they were ignored.

**Fix.** Such a manifest names its output directory. `LegacyManifests` computes the fingerprints from that campaign, and stores them in the state directory, so they outlast it. If the directory
is gone, the finding counts against every system, like an unresolved round of 0.4.0. At first, `--exclude` could then [set even a loss aside](legacy-loss-can-be-excluded.md).

**Rejected.** Counting every such finding against every system. One experiment with async replication would then block all later answers.

**Limit.** Version 0.3.0 did not list the losses of controls.

**Cost.** The first command after the upgrade reads each old campaign that has a finding.

**Tests.** `EarlierFindingsTest.lossOfVersion030CountsUnlessItsDirectoryShowsAnotherSystem` fails without the fix. `KnownFindingsTest` no longer requires that such a finding is ignored.

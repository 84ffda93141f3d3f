# A loss was forgotten if the state directory's volume was full

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A campaign without an inventory lost writes while that volume was full. Once space was freed, the same system got a `yes`.

**Cause.** A failure to store the manifest was only a warning, although no agent keeps a copy for such a campaign.

**Fix.** Such a campaign refuses to start or continue unless the state directory is writable. Every campaign also records its output directory there, under `output-directories/`. If the manifest in that directory
is newer, each later command adds its findings and stores them. That covers a volume that fills up during the campaign. A deleted manifest still forgets the finding, because only stored manifests are extended.

**Rejected.** Ending the campaign at the first failed write, which would not save the finding. Reserving space, because a manifest has no small bound and a volume can also become read-only.

**Limit.** The finding is lost if its output directory is moved or deleted before any command could store it.

**Cost.** An account without a writable state directory must set `XDG_STATE_HOME`. Each command reads one more small file per recorded campaign.

**Tests.** `EarlierFindingsTest.lossThatTheStateDirectoryCouldNotStoreIsReadFromItsOutputDirectory` fails without the fix. `campaignWithoutAnInventoryNeedsAWritableStateDirectory` covers the refusal, which the tester's script now gets.

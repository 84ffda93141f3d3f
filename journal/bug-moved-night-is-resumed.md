# The next night finished an interrupted one that had been moved away

**Found by:** a reading of the journal (by a model), and reproduced on real processes.

**Symptom.** `nights/tuesday` was interrupted and moved to an archive. The nightly command for `nights/wednesday` rebuilt Tuesday's
campaign, with its ID and seed.

**Cause.** A missing directory was taken for a lost disk.

**Fix.** An unfinished campaign with an inventory keeps a hard link to its `identity.json` beside its directory. For a command with
another `--output`:

| Link | Meaning | Result |
|---|---|---|
| Missing | The disk is lost | Rebuild |
| Count 2, with an [unchanged ctime](bug-hard-link-backup-looks-moved.md) | The directory was moved | New campaign |
| Otherwise | It was deleted, or moved to another file system | New campaign once its deadline has passed, else rebuild |

The agents keep the unfinished campaign, and the new one names the path at which `--resume` rebuilds it.

**Rejected.** Never rebuilding at another path: an operator with a new disk would get a new campaign that lacks the old one's losses.

**Limit.** Without hard links or a writable parent, or if the parent was moved too, the next night still finishes the campaign. That
costs trials, and hides no finding.

**Test.** `NightlyCampaignTest.archivedNightIsNotTakenForOneThatLostItsDisk`.

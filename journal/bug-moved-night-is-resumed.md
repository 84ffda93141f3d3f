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

**Second fix.** A link in the state directory also detects a move if the parent was moved too or is unwritable, on the same file
system. The file with the ctime shows an intact disk even without hard links.
`NightlyCampaignTest.nightWhoseParentWasArchivedIsNotContinued` failed without it.

**Remainder.** A parent that was copied and deleted leaves exactly what a lost disk leaves. So does a deleted directory whose parent is
unwritable or on another device. The next night then finishes the campaign, which costs trials and hides no finding (`archived-parent`).

**Test.** `NightlyCampaignTest.archivedNightIsNotTakenForOneThatLostItsDisk`.

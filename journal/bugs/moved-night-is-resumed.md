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
| Count 2, with an [unchanged ctime](hard-link-backup-looks-moved.md) | The directory was moved | New campaign |
| Otherwise | It was deleted, or moved to another file system | New campaign once its deadline has passed, else rebuild |

The agents keep the unfinished campaign, and the new one names the path at which `--resume` rebuilds it.

**Rejected.** Never rebuilding at another path: an operator with a new disk would get a new campaign that lacks the old one's losses.

**Second fix.** A link in the state directory also detects a move if the parent was moved too or is unwritable, on the same file
system. The file with the ctime shows an intact disk even without hard links.
`NightlyCampaignTest.nightWhoseParentWasArchivedIsNotContinued` failed without it.

**Remainder.** A parent that was copied and deleted leaves exactly what a lost disk leaves. So does a deleted directory whose parent is
unwritable or on another device. The next night then finishes the campaign, which costs trials and hides no finding (`archived-parent`).

**Test.** `NightlyCampaignTest.archivedNightIsNotTakenForOneThatLostItsDisk`.

## Why `archived-parent` cannot be fixed

| | History 1 | History 2 |
|---|---|---|
| `nights/tuesday` is interrupted, and then | `nights` is copied to another machine and deleted | The disk of `nights` is replaced |
| Command | `campaign --output nights/wednesday --resume` | The same |
| Expected | A new campaign | Tuesday's campaign, with its losses |

Copying changes nothing outside `nights`, so the arguments, the files, the state directory and the agents' replies are equal. The rows
`nightWhoseParentWasArchivedIsNotContinued(false)` and `archivedNightIsNotTakenForOneThatLostItsDisk("disk lost")` are these histories.
With an unwritable parent, or a parent on another disk, the same holds for `nights/tuesday` itself: no file on its disk outlasts it.

A rule must give both the same result. The manual of 0.2.0 promises the second: `--resume` continues "an unfinished one on the agents".
It is also the safe one, because the first would drop findings. Without `--resume`, history 1 gets its new campaign.

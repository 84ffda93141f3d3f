# A hard-link backup made a deleted campaign look moved

**Found by:** an independent tester (a model), as a lead. A system test reproduced it.

**Symptom.** An unfinished campaign was backed up with hard links (`cp -al`), and deleted before its deadline. `--resume` with another
`--output` started a new campaign instead of rebuilding it.

**Cause.** A [link count above 1](moved-night-is-resumed.md) stood for a move, but the backup's link counted too.

**Fix.** A file beside the link stores the inode's ctime. Moving the directory keeps it, and adding or deleting a link changes it. Only
an unchanged ctime proves a move.

**Cost.** A campaign that was moved, and also linked or given another owner or mode, counts as deleted. Until its deadline, the next
night finishes it. That costs trials, and hides no finding.

**Test.** `NightlyCampaignTest.archivedNightIsNotTakenForOneThatLostItsDisk`.

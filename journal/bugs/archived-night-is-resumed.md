# A first fix made every night continue one that had reached its deadline

**Found by:** an independent tester (a model) of the campaign fixes.

**Symptom.** A job used one `--output` path and archived it each morning. After a night that reached its deadline with a loss, later
nights resumed that campaign, with its ID and seed.

**Cause.** The fix for interrupted campaigns also kept such a night on the agents, so that it could be rebuilt. An archived directory
cannot be told from a lost one.

**Fix.** That part was undone. A deadline is a night's planned end, at which its reports and exit code are delivered, so it ends the
campaign on the agents as it did before. Its own directory can still be resumed.

**Test.** `NightlyCampaignTest.nightThatReachedItsDeadlineAfterALossIsNotContinuedAtItsPath`, which replaces the test of the rebuild.

## The rebuild of such a night

**Found by** a comparison of the manual with that of 0.2.0 (by a model). The manual promised a rebuild after a lost disk, and had
gained an exception for the deadline.

**Fix.** The [files beside the directory](moved-night-is-resumed.md) now distinguish the two cases. A night whose deadline leaves
trials queued gets the status `DEADLINE_REACHED`. It is rebuilt only if those files are gone too. The agents delete its collected
attempts once a later campaign has ended.

**Cost.** The agents keep one more night's recordings and logs. Up to four small files per such night remain. A job that deletes the
parent directory after such a night now continues it, unless it omits `--resume`.

**Test.** `NightlyCampaignTest.nightThatReachedItsDeadlineIsRebuiltOnlyAfterTheLossOfItsDisk`, which failed without the fix.

## That fix continued the night of a wiped workspace

**Found by** a developer (a model) who reviewed that cost.

**Symptom.** After a night had reached its deadline and its parent directory was deleted, the documented nightly command resumed it.
Version 0.2.0 started a new campaign.

**Cause.** A wiped workspace leaves the same files as a lost disk.

**Fix.** The manual asks for an empty directory for a rebuild, whereas the nightly command creates its own. Such a night is now rebuilt
only in a directory that already exists.

**Cost.** The operator must create that directory. A job that wipes its workspace and creates the output directory itself asks for a
rebuild, so it must omit that step or `--resume`.

**Test.** The same test has three more cases. The two with a deleted parent failed without the fix.

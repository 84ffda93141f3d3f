# MariaDB's demotion could acknowledge commits that no replica had

**Found by** a reading of the journal (by a model).

**Symptom.** Under `AFTER_SYNC`, a commit group that formed after the demotion had listed the sessions was acknowledged.

**Cause.** The sessions were killed one at a time, ordered by that listing. Killing a group's leader ends the wait for all its
members, whose connections were still open.

**First fix.** One `KILL CONNECTION USER` closed them all. The server handles that statement's sessions one after another, and the test
later failed once on a busy machine, with 2 of 16 commits acknowledged.

**Fix.** The demotion first takes a global read lock, so no commit runs during the kill. If a commit that waits for a replica blocks the lock
for 250 ms, no other group can start to wait behind it, and the sessions are killed in order, that one last.

**Cost.** Such a demotion takes 250 ms longer.

**Limit.** The race remains if something else blocks the lock, or if the waiting commit is confirmed during the kills. Neither was seen.

**Test.** `MysqlFenceTest.demotionAcknowledgesNoCommitOfAGroupThatFormsAfterItsListing`.

# MariaDB's demotion could acknowledge commits that no replica had

**Found by** a reading of the journal (by a model).

**Symptom.** Under `AFTER_SYNC`, a commit group that formed after the demotion had listed the sessions was acknowledged.

**Cause.** The sessions were killed one at a time, ordered by that listing. Killing a group's leader ends the wait for all its
members, whose connections were still open.

**Fix.** One `KILL CONNECTION USER` closes them all. The ordered kills remain for an explicit `COMMIT` that has waited for
200 ms, behind which no other group can start to wait.

**Limit.** The server handles that statement's sessions one after another. We have not shown that no reply can leave meanwhile.

**Test.** `MysqlFenceTest.demotionAcknowledgesNoCommitOfAGroupThatFormsAfterItsListing`.

# MariaDB's demotion could acknowledge commits that no replica had

**Found by** a reading of the journal (by a model).

**Symptom.** Under `AFTER_SYNC`, a commit group that formed after the demotion had listed the sessions was acknowledged.

**Cause.** The sessions were killed one at a time, ordered by that listing. Killing a group's leader ends the wait for all its
members, whose connections were still open.

**First fix.** One `KILL CONNECTION USER` closed them all. The server handles that statement's sessions one after another, and the test
later failed once on a busy machine, with 2 of 16 commits acknowledged.

**Second fix.** A global read lock kept commits from running during the kill. The race remained if something else blocked the lock, or
if a waiting commit was confirmed during the kills.

**Fix.** The demotion sets the wait point to `AFTER_COMMIT` for the duration of the kill. A member whose leader is killed then waits for a
replica itself, so the order no longer matters. One compound statement sets, kills and restores, so a lost manager cannot leave the value
changed. A named lock keeps the temporary value out of the recorded settings. The read lock and its 250 ms are gone.

**Cost.** Two more statements for each reading of a started server's variables.

**Tests.** `MysqlFenceTest.demotionAcknowledgesNoCommitIfItKillsTheGroupLeaderFirst` forces the worst order. It failed with the second
fix. On MariaDB 10.11.19, five switchovers and four split-brains under `AFTER_SYNC` were `zero_loss`.

# A PostgreSQL standby of an abandoned term won an election

**Found by** an independent tester (a model) of the clients' record.

**Symptom.** Safe semi-sync under the built-in manager lost 815 and 831 acks. A promoted standby was killed before any node had followed it.
The first primary was elected again, and was killed after that standby had returned.

**Cause.** Elections ranked nodes by timeline ID, which does not order terms. A re-elected primary keeps its timeline, so the abandoned,
higher one won. Two standbys that do not know of each other's promotion also choose the same ID; one then received the other's WAL,
which it could not replay.

**Fix.** Each promotion appends its term to the database's comment, which replicates in the WAL, and elections rank by the last replayed term.
A standby with a term that the primary lacks stays unconnected until the restore. The restore copies it anew if its timeline ID may have been
reused, because `pg_rewind` takes two timelines with one ID for the same.

The same steps, at 300 writes/s, lost 1,616 acks without the fix and none with it.

**Second fix.** A node that is killed between `pg_promote` and the comment has a new timeline and no new term, and a test showed that it was
connected to the next primary. A node now stores its timeline ID before the promotion, and clears it after the comment. With a later timeline than
that stored ID, it counts as abandoned.

**Cost.** One local commit and two reloads per promotion, and a few queries per fence and repoint. The write path is unchanged.

**Test.** `AbandonedTimelineTest`, which failed without the fix.

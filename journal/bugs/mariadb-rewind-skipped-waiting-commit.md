# The MariaDB restore could block the primary for good

**Found by** a campaign that checked another fix.

**Symptom.** Under `AFTER_SYNC`, a restore that rewound both replicas ended `restore_failed`: "timed out after 1m waiting for the
running commits".

**Cause.** A rewind skips to the primary's GTIDs, which on MariaDB include the commits that wait for a replica. No replica
received those, so none confirmed them, and they blocked every later commit.

**Fix.** The rewind stops one transaction short, unless the node has applied it. Its confirmation ends the earlier waits too.

**Test.** `MysqlRoundsTest.rewoundReplicaConfirmsTheCommitThatWaitsForIt`.

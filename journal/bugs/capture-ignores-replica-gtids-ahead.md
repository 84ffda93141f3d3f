# Replicas with unassigned GTIDs got a yes

**Found by** an independent tester (a model) of the rewritten capture.

**Symptom.** The replicas' `gtid_executed` had GTIDs that the primary had not assigned yet. They confirmed its next commits and skipped them, and the capture gave `yes`.

**Cause.** Every GTID set counted as a harmless position.

**Fix.** `UnassignedGtids` refuses a MySQL node with a GTID of another node's UUID that this node lacks, gaps included. It refuses a MariaDB replica whose `gtid_slave_pos` is ahead of the primary in the primary's domain, which `gtid_ignore_duplicates` lets connect. A replica may have been read later, or have applied a commit first, so the primary is read again before that conclusion.

**Cost.** Up to six more reads of the primary, within 1.5 s of pauses.

**Test.** The MySQL adapter's `CapturedFactsTest.mysqlGtidThatItsSourceHasNotAssignedIsRefused` and `mariadbPositionAheadOfThePrimaryIsRefused`.

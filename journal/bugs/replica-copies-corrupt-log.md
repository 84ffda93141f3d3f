# A primary sent corrupt batches indefinitely

**Found by** an independent tester (a model) of the built-in database, as a suspicion.

**How it showed.** A test showed that the log returned a corrupt batch for sending. By the code, the replica rejects it, reconnects
and requests it again, so it never catches up. It stores no corrupt batch.

**Cause.** Only the receiver verified checksums, and it took a mismatch for an error of the link.

**Fix.** `WriteAheadLog.readBatches` verifies them, and a mismatch is a disk error, which ends the process. Its
[next start](corrupt-log-promoted.md) removes the damage. The same holds for a replica that lists a corrupt divergent tail.

**Cost.** One more CRC32C over each batch that is sent or applied.

**Test.** `WriteAheadLogTest.shouldFailToReadACorruptBatchForAReplica`.

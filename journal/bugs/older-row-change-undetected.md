# A changed older row could keep its round `zero_loss`

**Found by** a reading of the journal (by a model), which named two cases: an equal 32-bit checksum, and a change without a write to the file.

**How it showed.** Only the final read fetches every row of an SQL table. A middle round compares the count and the sum of a hash. If those are equal after a change, and the last primary is another
node, the round stays `zero_loss` and can count towards a "yes". The expected chance was 1 in 2^32.

**Cause.** On MySQL and MariaDB it was far higher, because the hash was CRC32, which is linear. The same change of two rows, such as an exchange of their keys, flips the same bits of both CRCs. The sum
stays if each of those bits is set in one CRC and clear in the other. On average that has a chance of (3/4)^32, or 1 in 10,000.

**Fix.** The hash is the CRC32 of that CRC's decimal digits, which is not linear. MySQL 9.6 has no built-in `MD5`, and `SHA2` would need a conversion from text for each row. PostgreSQL's `hashtext` was never linear.

**Test.** `OlderRowCountTest.equalChangesOfTwoRowsMakeTheCountUnknown` searches for two such rows, and changes them on a real MariaDB. It failed before the fix.

**Cost.** One more short CRC per row in each round's scan. It was not measured.

## What remains, as two stated limits

**`checksum-collision`.** A wider hash for the sum would not help. A complete read also accepts a changed row whose own CRC32C is equal, and the ledger holds no payload to compare it with. Every checksum that is
shorter than the row has collisions. A deleted row changes the count whatever the hashes are, unless a duplicate takes its place.

**`silent-disk-corruption`.** A built-in node reads an older segment again only if its file's change time, inode or size is new. The database and all fault steps change files through system calls that
set the change time. So only the test machine's device, or another program with a memory mapping, can change a row unseen. Neither is a loss by the system under test: the node had stored those bytes, and a checksum had
confirmed them. Reading every segment in every round would not close the gap, because a read of a cached block never reaches the device. It would find the corruption of evicted blocks, and read about 170 GB in each full-size trial.

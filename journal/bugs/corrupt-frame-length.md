# A corrupt frame length was taken for a torn tail

**Found by** an independent tester (a model) of the built-in database, as a suspicion. A test confirmed it.

**How it showed.** One changed bit in a length field made recovery discard up to 4 MiB of synced batches, and the node kept its
vote. A length out of range was reported, but also cost the intact batches before it in the same 256 KiB.

**Cause.** A frame's checksum does not cover its length, and a frame that extends past the file's end looks like an interrupted append.

**Fix.** Before it discards a tail as torn, recovery checks whether any prefix of it has the header's checksum. Then the frame
is complete, its length is corrupt, and the node gives up its vote until it has caught up. `FrameReader` returns the frames before
an invalid length. A checksum of the header was rejected, because it adds 4 bytes to every frame.

**Cost.** A torn tail of n bytes is taken for corruption with a probability of n in 2^32, which only delays the node's vote.

**Test.** `WriteAheadLogTest.shouldReportEveryChangedBitOfALengthAndKeepTheEarlierBatches`.

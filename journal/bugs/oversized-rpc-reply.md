# An RPC reply beyond the frame limit failed with an unclear message

**Found by** a review of the code (a model), which noted that no test reached `MAX_RESPONSE_FRAMES`.

**Symptom.** A reply of 2,040 MiB failed with "maxCapacity : -8382469 (expected: >= 0)". A client that refused a reply kept its
frames until its next call.

**Cause.** Only the client checked the limit, and the server's offset overflowed after 127 frames.

**Fix.** The server fails that call with the reply's size and the limit. A failed connection drops its frames. The same reply now
gives "RPC response of 2139101179 bytes exceeds the limit of 2130706431".

**Unchanged.** Replies of 2,100 and 4,100 MiB already failed within 4 s with Jackson's "Maximum Java array size (2GB) exceeded", and the
next call succeeded. These runs had a heap of 6 GB. A smaller heap is exhausted before the limit, which was not run.

**Test.** `ResponseLimitTest`, with a limit of 2 frames. Two of its three cases failed without the fix.

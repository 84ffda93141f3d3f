# Idle time before an external partition can pass as load (open)

**Found by** a reading of the journal (by a model), and reproduced in virtual time.

**How it showed.** A hook blocks the writes, waits 5 s and then partitions the primary. The tool elects a successor 3 s later, but
`failover.detection_timeout` states 8 s. The measured idle time is under 500 ms, so the round can be `zero_loss`.

**Cause.** The controller still reaches the primary, so it infers the partition's time from the election and the stated timeout.

**Why it is not fixed.** A hook that partitions at once and returns after 5 s, under a tool that does take 8 s, gives the same acks, roles, election and
confirmation. No rule on these observations separates the two.

- Requiring acks until the confirmation would make every operator's partition, and every hook that goes on working, inconclusive.
- A replica's link stays up until its own timeout, and an idle primary sends it nothing at a known interval.
- Reading the tool's real timeout needs access to the tool, which an attached cluster's configuration does not give.

It needs both a wrong setting and an idle time that matches the error within 500 ms. lossmeter configures the tools that it starts with the stated timeout.

**Test.** `ExternalWindowTest.idleTimeBeforeAPartitionShowsWithAnOverstatedDetectionTimeout`, an expected failure.

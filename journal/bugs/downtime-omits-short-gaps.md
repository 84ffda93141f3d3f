# Later rounds' downtime omitted short gaps

**Found by** a reading of the code (by a model), after the journal had raised doubts about the report's figures.

**Symptom.** Four equal rounds delayed each fsync by 130 ms for 25 s. Rounds 2 and 3 had a downtime of about 20 s, and round 4 had 3.3 s.

**Cause.** After 500 short gaps a worker doubles its threshold of 80 ms, which bounds the events of a sparse load. It never lowered it again.

**Fix.** One second of acks without a gap resets the threshold and the count.

**Test.** `AckObserverTest.recordsShortGapsAgainAfterSteadyAcks`.

## The other doubts

- Round 1 of that trial had 4.2 s. The machine was overloaded, so gaps of that length also preceded the fault, and were left out
  as designed. The manual had stated that rule only for low rates, and now gives its condition.
- A worker dates an ack when it reads it. On starved cores the longest gap therefore still differed from the wire's by up to 222 ms.
  The oracle's `two_outages` was within 3 ms.
- `disk_bytes` already omits the holes of sparse files, and [event-times.md](event-times.md) corrects the clocks' drift.
- Latency is defined as the slowest worker's, and `discarded_bytes` as unknown on real servers.

## A starved worker

**Open** as `starved-worker-downtime`. Only the kernel knows when an unread ack arrived, so a developer (a model) tried its receive
timestamps (`SO_TIMESTAMP`) on a loopback connection. Two unread replies that were sent 200 ms apart both got the later one's time, so
they do not bound the error on a pipelined connection. A starved worker also sends nothing, which no timestamp corrects. No count or
loss bound uses the downtime. `WorkerTest.starvedWorkerDatesAnAckByItsArrival` expects the failure.

# Kept rounds omitted the unexpected rows of their own reads

**Found by** an independent tester (a model) of the fleet.

**Symptom.** Two reads returned a row that no client had sent. The trial's machine then rebooted, both rounds were kept as `zero_loss`, and the answer was `yes`.

**Causes.** A segment restricted each read to its cut, because a later write has no outcome yet. That removed every row that names no write. And the checker counted such a row in the last round, which
in an invalid attempt is the one that was never read.

**Fix.** After each read, the controller asks the workers how far their streams are committed. A client sends only reserved numbers, so a row outside those reservations is unexpected, and the segment keeps it. It
counts in each round whose read returned it. If a worker does not reply, that read's rows after the cut stay unchecked, and the next read returns them again.

**Rejected.** The reservations at the read's own checkpoint reach only a second ahead, so a slow read would report ordinary rows. A second checkpoint would wait for every write in flight.

**Cost.** One request per worker and read, in parallel with storing the rows.

**Test.** `UnexpectedRowsTest`. The sweep's `anomaly` cases show it on real processes.

# An application's large binary log event exhausted the agent's heap

**Found by** an independent tester (a model) of the connectors.

**Symptom.** After an update of a 300 MiB row on an existing MySQL, the final read ended with `OutOfMemoryError`, so the failover had no count.

**Cause.** The client library joined each event's packets in the heap, and the decoder copied the result twice, whatever its table.

**Fix.** `BinlogStream` reads the packets itself, and keeps only the header of an event above 16 MiB, also inside a compressed transaction. A commit's
probe rows have under 100 KiB. The check for gaps still covers such an event.

**Rejected.** Starting the read at set-up's offset would not cover an event that is written during the trial.

**Cost.** With `load.sql`, a compressed transaction of any size can hold probe rows, so it is still copied in its compressed form.

**Test.** `LargeEventTest` failed without the fix.

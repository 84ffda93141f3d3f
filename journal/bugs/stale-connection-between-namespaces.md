# A standby kept its connection to a dead primary

Found in campaigns under Patroni (by a model).

**Symptom.** After a heal, a standby waited 60 s for `wal_receiver_timeout` beside a restarted primary.

**Cause.** The router drops a dead process's segments, except resets. A standby that retransmitted a segment which the dead
primary had already received got only a duplicate ACK, which was dropped.

**Fix.** The router sends that reset, unless a stall hides it.

**Test.** `PacketFilterTest`.

# A MariaDB restore did not finish (not reproduced)

Reported as a lead: with transfers at 150/s, an old disk and `ack_point: fsync`, 4 of 4 restores ended with "Socket error" or "no reply".

A developer (a model) ran one such trial, with 8 clients and two rounds of `wipe: snapshot` on a replica before a kill of the primary.
The restore finished, and corrected 298 rows. The overloaded machine committed only 55 transfers/s, so both rounds were inconclusive.
One run does not refute the lead. Its cause is unknown, and there is no fix or test.

# A PostgreSQL restore rewound damage without reporting it

Found by a reading of the restore's check (by a model).

**Symptom.** A former primary lacked rows of the history that it shared with its successor, or had a changed older row, and the
restore reported only `rewound`.

**Cause.** The check needed a later row of the same client, compared only the number of older rows, and was off with `load.retries`.

**Fix.** The cursor's rows are required if their transactions precede the node's oldest running one, and older rows are compared
by their checksum. A retry stores a write on both timelines, so a common row proves no shared history. Equal `xmin` does not
either, because both timelines assign the same transaction IDs after the fork. The table therefore has a column with the
inserting server's start time. Within one origin, `xmin` orders a client's rows.

**Cost.** 8 bytes per row, only with retries.

**Test.** `PostgresqlRoundsTest`.

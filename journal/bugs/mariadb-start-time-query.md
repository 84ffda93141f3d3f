# A low `max_join_size` stopped the load on an existing MariaDB

**Found by** `MysqlReadTest`, which is also its test, before any release.

**Symptom and cause.** Each load connection had begun to query the server's start time. MariaDB scans its status table for that, so
the query exceeded the limit and no client connected.

**Fix.** That one statement runs with `sql_big_selects`.

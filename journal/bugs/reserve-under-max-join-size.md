# The connection reserve failed under a small `max_join_size`

**Found by** `MysqlReadTest.readsReturnEveryRowOfTheTableAndOfTheLog`, which failed without the fix.

**Cause.** The reserve read the semi-sync variables in a load session, which keeps the server's `max_join_size`.

**Fix.** It sets `sql_big_selects` for those queries, and restores it.

**Cost.** Three statements per load connection while connections are short.

# A capture missed the filters of a MySQL primary

**Finder.** An independent tester (a model) of the connectors, on `779ac274`.

**Symptom.** The primary ignored the application's schema once it was a replica again. 50 of 55 writes were lost by hand, and the answer was `yes`.

**Cause.** The capture read a primary's filters from its variables, where only MariaDB has them.

**Fix.** It reads `replication_applier_global_filters` and any stopped channel. `REPLICATION CLIENT` cannot read that table. Without the grant, a `yes` needs the node's files and a `Com_change_repl_filter` of 0. Requiring the grant always would have withheld the `yes` of every account that follows the earlier manual; the price is that a filter on the command line is missed without it.

**Test.** `MysqlCaptureTest.filterOfAMysqlPrimaryIsCapturedOrReportedAsUnread`, and three cases of `CapturedFactsTest`.

# Rows of a long trial might not be checked against the log

**Found by** a review of the manual's caveats (by a model).

**Suspicion.** The built-in database purges its log, so the rows of the first and the last round, and any that were purged unread, might never be compared with it.

**Result.** Refuted for the default retention, since [each read states whether its log was complete](read-does-not-state-its-log.md). A real trial of 16 `kill-9` rounds with 4 KB payloads purged
its log, and ended with 76,915 rows and `log_unchecked` 0.

**Limit.** With a lower `database.log_retention_bytes`, or a round that outlasts the retention, a part of the log can be gone before any read. No read can check it then. Those rows are in the state,
so none is a lost write, and the report states their number.

**Test.** `PurgedLogTest`.

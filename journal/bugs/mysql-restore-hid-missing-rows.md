# The MySQL restore copied missing rows back without reporting them

**Found by** a reading of the code (by a model).

**Symptom.** A node that had lost older rows, or rows that a rewind had removed from the binary logs, got only `rows_corrected`.
The round stayed `zero_loss`.

**Cause.** A row counted as missing only if a binary log held it.

**Fix.** The cursor's rows are required if the node has logged a later row of their client. A rewind stores the identities that
it leaves, and the next restore requires them. A replica that has caught up must have every row of its primary, unless a `wipe`
step may have cut the primary's log.

**Test.** `OlderRowCountTest`.

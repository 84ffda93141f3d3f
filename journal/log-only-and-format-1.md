# Log-only writes and format 1

## Problem

Version 0.1.0 counted a write as present if it was in the new primary's state or log. MariaDB without fsync keeps
transactions in its binary log that InnoDB rolls back. The two such attempts in the test fixture published bounds of
0 to 0, and their states lack 622 and 795 acknowledged writes.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Cells of `counts` | Twelve disjoint cells. Scripts that add `_present` and `_absent` would silently miss writes | `_absent` means not in the state, and `_log_only` is a part of it. `acknowledged_log_only` stands alone, because `lost` must not contain it |
| Is every log-only write an anomaly? | Yes, the first version. Without a barrier write, a commit that waits for a replica is logged and unanswered on a correct server | Unanswered ones are no anomaly, except in format 1, which had the barrier |
| Verifying an old `result.json` | Keeping the old reconciler, or parsing a file of hundreds of megabytes into a tree | Convert the current result to the old form lazily, and compare digests of the two token streams |
| The texts in an old result | Comparing them would freeze every message | `reason_details` and `causes` are skipped; `verdict` and `reasons` are compared |

## Other ways to be counted present that no query returns

| Case | Result |
|---|---|
| A corrupt row in the state with a valid copy in the log | It was present. Now it is log-only and raises the upper bound |
| A value under another key | The checksum covers the key, so the row is corrupt |
| Uncommitted rows under a server default of `READ UNCOMMITTED` | The recording cannot show it, so the read sets `READ COMMITTED` |

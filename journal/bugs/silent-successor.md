# A former primary was read while its successor was silent

**Found by** the trial simulation: seeds 135,663, 132,805, 153,341 and 124,540 of release 11a4a526.

| Seeds | How it showed | Fix |
|---|---|---|
| 135,663 | The successor's machine froze, so the former primary was read. A round that lost 1,028 acks had bounds of 0 to 0 and left the sample | A successor stays unverified until a reply, an election or a confirmed exit ends its role |
| 132,805, 153,341 | A successor missed polls, so its predecessor counted as a new primary: 842 to 1,110 for 842 | It does not if the successor kept its process and term |
| 124,540 | A silent primary's acks looked like a second tenure: 4 to 568 for 4 | They do not if its process survived and each later term elected another node |

**Cause.** The rules took a node that answered no poll for one that had lost its role.

A successor's overlap with a former primary also ended at its first missed poll, which gave 0 to 0 for 4. Extending every tenure's
overlap widened bounds needlessly, so only a successor's is extended.

**Cost.** A round that ends on a former primary while its successor is silent is now `unread_primary`.

**Tests.** `SuccessorRulesTest` and `RoleHistoryTest`. Any change of timing gives a seed another trial, so each defect has a rule test.

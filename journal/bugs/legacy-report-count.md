# `verify` passed an edited report of another build

**Found by:** a reading of the manual's caveats (by a model). The case of 0.3.0 was a known issue.

**Symptom.** `verify` exited with 0 after a count was edited in a report of 0.3.0. After an upgrade, it would have passed any edit of a report of
0.4.0, even of its verdict.

**Cause.** It compares a report with its own rendering, which another build's wording never matches.

**Fix.** Campaigns and trials store their reports' digests in `reports.sha256`, which any later build checks. For 0.3.0 and 0.4.0, `ReleasedReport`
reads the verdict, the answers and the counts in the headline, the tables of losses and counts, the CSV and JUnit files and each trial's summary, and
compares them with the verified results.

**Cost.** One more file in each directory. In the reports of those two versions, the numbers in a cause's explanation, the timelines and the timings
stay unchecked, and so do the reports of formats 1 to 6. Only their own renderers could reproduce them.

**Test.** `ReleasedReportTest`, on reports that the two versions wrote, and `StoredReportsTest.anyEditOfAnotherBuildsReportFails`.

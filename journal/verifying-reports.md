# verify renders stored reports again

## Problem

`verify` passed a campaign whose `report.html` had been replaced with "Yes: zero loss". People read the reports, not the recordings.

## Options

| Option | Why not |
|---|---|
| A checksum of each report in `campaign.json` | It shows that a file is unchanged, not that it follows from the recordings |
| Masking the parts of the HTML that come from `metrics.json` and the kept data | Any text could hide in a masked part |
| Failing for the reports of another build | Every later change of wording would fail every stored campaign |

`verify` renders each report and compares the bytes. Only the launcher's name in rerun commands is normalized, because a checkout and
a distribution of one build differ in it. For another build, the conclusions in `campaign.json` are compared, and the report files
are counted as not checked.

At first that trusted `campaign.json` to name its build, so one edited character in `report_build_version` or `format_version` let any
report pass. Both must now agree with the recordings. No recording names the build of a pooled report, so another build's fails; unlike a
campaign, it can be written again.

## Reports of 0.3.0

An edited report of a 0.3.0 campaign passed as "Not checked", and the advice to verify with that build was useless, because 0.3.0 checks no report.
Keeping the old renderer would have meant a second copy of every view. `verify` now requires the stored verdict in the text, Markdown and HTML
reports, and refuses a `yes` in them if `campaign.json` has none. An edited count, or an edited CSV or JUnit file, still passes as not checked.

That was later [fixed](bugs/legacy-report-count.md) in two parts. Checksums were adopted after all, but only for another build's files, where the
alternative was no check. The reports of 0.3.0 and 0.4.0 have none, so their statements of counts are parsed. Comparing their numbers with today's rendering
lost, because each corrected figure would fail an intact report. So did requiring only that each number occurs in `campaign.json`: an edit to 0 would pass.

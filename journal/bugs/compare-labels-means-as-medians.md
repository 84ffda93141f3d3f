# `compare` labeled means as medians

- **Found by** an independent tester (a model) of the reports, in Chromium.
- **Symptom.** "Median latency" rose from 17.6 to 18.1 ms while the two reports' medians fell from 19.6 to 18.2 ms. A downtime was 9.5 s against the
  report's 3.36 s. A small change read "-0/s".
- **Cause.** The figures are means over the trials, because the confidence intervals need those. The sign was chosen before the rounding.
- **Fix.** The labels say "Mean", and a note says how the figures differ from a report's. Comparing pooled medians was rejected, because the rounds of
  one trial are not independent samples.
- **Test.** `ComparisonTest.reportNamesOnlyAClearChangeOfTenPercent`, `MeasureTest`.

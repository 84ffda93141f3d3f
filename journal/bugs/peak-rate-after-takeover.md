# The load plot had impossible peaks

- **Found by** an independent tester (a model) of the reports, in Chromium.
- **Symptom.** After a takeover, a load of 60,000/s had "peak 23,985,916" and an empty plot before it. A trial's peak was 81,752, and that of one of
  its rounds 181,244.
- **Cause.** A successor sampled the sum of the workers' cumulative counters before it knew them all, so a first reply looked like a burst. A trial's
  plot averages over longer intervals than a round's.
- **Fix.** `LoadHistory` discards its samples at each worker's first reply, and the plot marks the earlier time as not sampled. It also drops the
  leading empty samples of 0.4.0. Each peak states its interval. A recording of 0.4.0 whose first sample had only some workers still shows a burst.
- **Test.** `LoadHistoryTest.samplesBeginWhenTheLastWorkerHasReplied`, `LoadPlotTest.timeBeforeASuccessorsFirstCompleteSampleIsNotSampled`.

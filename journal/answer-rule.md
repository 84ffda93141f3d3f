# A yes that holds at its stated confidence

## Problem

Version 0.3.0 computed a Clopper-Pearson bound over all rounds of a fault, again at every report. That is right for one look at
independent rounds. Three things broke it, and a model's review of the statistics found them:

- An uncovered round counts as a loss but does not end the search, so each later look was another 5% chance.
- The rounds of a trial share processes, data and a machine. The guides recommended 12 trials of 26 rounds.
- A fault that does nothing passes every round. The report only printed a caveat.

`FalseYesRateTest` measures the first two. It simulates pools whose true risk equals the target, evaluates them with the
production rules after every trial, and stops at the first yes. Each row has 1,000 pools, in nights of five trials.

| Risk | Correlation (stated) | Rounds per trial | Trials at most | A loss appears as | False yes, 0.3.0's bound | Now |
|--:|---|---|--:|---|--:|--:|
| 1% | 0 (0) | 120 | 30 | uncovered | 17.4% | 3.1% |
| 1% | 0.2 (0.2) | 120 | 60 | uncovered | 91.3% | 3.9% |
| 1% | 0.2 (0.2) | 26 | 40 | a loss | 34.7% | 3.8% |
| 10% | 0 (0) | 1, 2, 5 or 26 | 40 | uncovered | 15.5% | 2.5% |
| 10% | 0 (0) | 10 | 40 | uncovered, and the attempt stops | 7.4% | 1.7% |
| 10% | 0.05 (0.05) | 1, 3, 10 or 120 | 30 | uncovered | 58.7% | 1.6% |
| 10% | 0.05 (0.2) | 26 | 30 | uncovered | 44.2% | 0.3% |
| 10% | 0.2 (0.2) | 1, 3, 10 or 120 | 40 | uncovered | 80.6% | 3.8% |
| 10% | 0.2 (0.2) | 1, 3, 10 or 120 | 40 | uncovered, and the attempt stops | 88.0% | 4.0% |

The test skips the looks at which even one test of independent rounds fails. A run of 2,000 pools per row without that
shortcut gave 0.2% to 3.7%, and took nine minutes.

## The rule

Let each trial draw its loss rate from a beta distribution with mean p and intraclass correlation ρ. After j clean rounds
of a trial, the next loses writes with probability h(j) = p(1 − ρ) / (1 − ρ + jρ). An earlier loss in that trial only raises it.

Give each round an interval of length −ln(1 − h) on one time axis, and let it lose writes if a Poisson process of rate 1 has a
point there. That reproduces the model, whatever the trials' lengths and order, even if both depend on earlier results. The summed
length of the clean rounds is the **exposure** T. With k events, the (k + 1)th point lies beyond T, and that point has a gamma
distribution. A yes needs T ≥ t(k), which that point exceeds with probability α(k). The levels are 4% for k = 0 and 1% / (k(k + 1))
otherwise, so that a false yes at any look, with any k, has at most 5%. The reported bound is the p at which T = t(k).

Everything that the summaries do not know errs on the safe side. The position of an event in its trial is unknown, so all clean
rounds get the lengths that they would have before it. An uncovered round that lost nothing raises k. A lower true correlation
lengthens every interval. For k = 0, the rule is exactly "the beta-binomial probability of no loss is at most 4%".

## Options

| Option | Numbers | Why not |
|---|---|---|
| A yes only without any event | 299 independent rounds | One harness failure would rule out a yes for good |
| A sequential probability ratio test, or a mixture e-value | 332 or 449 rounds without an event, against 321 | The first needs an alternative risk from the user. Both cost more in the usual, clean case |
| The trial as the unit | 321 trials per fault, at any length | It holds at any correlation, but the night of 25 trials would bound the risk at 12.1%. It remains as the risk per trial, and as `correlation: 1` |
| Clopper-Pearson on an effective sample size, n / (1 + (m − 1)ρ) | The night's 3,000 rounds count as 121, which gives 2.6% | It matches only the variance, and is far too strict for a sample without loss, where the model gives 0.903% |
| The exact distribution of the sum of beta-binomial counts | 740 rounds with one event at ρ = 0, where the chosen rule needs 741 | It needs trial lengths that do not depend on the results, and a stopped attempt's length does |
| Counting trials with an event, and dropping their clean rounds | | One uncovered round would discard a whole long trial, also at ρ = 0 |

The price of an event is high: with one uncovered round, a fault of the night needs 53 trials instead of 23. Spending less on k = 0 would
lower that a little, and raise the cost of every clean campaign.

The guides now plan 65 trials of 10 rounds. Shorter trials need fewer rounds (130 of 3), but below ten, a single inconclusive round
reruns its trial, and set-up takes a larger share.

## How correlated are real rounds?

Clean rounds cannot show a correlation, so it was measured where writes are lost: on async replication and on seeded bugs.
`benchmarks/detection/correlation.py` compares how often two rounds of one trial differ with how often two rounds of different trials
do, for each fault. The errors are one bootstrap standard error.

| System | Trials × rounds | Rounds with loss | Correlation | Highest of one fault |
|---|--:|--:|--:|---|
| Simulated, twelve faults: async | 159 × 26 | 2,883 | 0.038 ± 0.008 | 0.221 ± 0.049 (`pause`) |
| `ack-confirms-sent-offset` | 144 × 26 | 1,615 | 0.018 ± 0.008 | 0.080 ± 0.038 (`pause`) |
| `failed-primary-counts-as-fenced` | 144 × 26 | 340 | 0.008 ± 0.009 | 0.025 ± 0.026 (`double-failure`) |
| `promotion-discards-backlog` | 144 × 26 | 177 | 0.004 ± 0.014 | The same; only `apply-lag` loses |
| `fence-keeps-replica-link` | 98 × 26 | 72 | 0.033 ± 0.014 | 0.085 ± 0.031 (`split-brain`) |
| `election-ignores-term` | 104 × 26 | 29 | −0.007 ± 0.004 | 0.017 ± 0.015 (`one-way-partition`) |
| `recovery-drops-last-batch` | 101 × 26 | 0 | No estimate | |
| Real processes, version 0.3.0: async, `kill-9` | 12 × 10 | 73 | 0.002 ± 0.023 | |
| `promotion-discards-backlog`, `apply-lag` | 5 × 10 | 11 | −0.003 ± 0.075 | |

```sh
java -cp "$(benchmarks/detection/print-class-path)" org.lossmeter.simulation.trial.CorrelationSimulation \
  control 14 26 replication.mode=async > async.jsonl    # for a bug, put "out/bugs/NAME/lib/*" first on the class path
python3 benchmarks/detection/correlation.py async.jsonl out/detection/*.jsonl
```

The expectation was that every fault would be far below the default, because each round draws its own variation. The exception, `pause` under async, came from the
simulation itself, which draws one of three networks for a whole trial. All simulated rows above pool those networks. More trials of that fault, of 26 rounds each, separate them:

| Latency of up to | Trials | Rounds with loss | Correlation |
|---|--:|--:|--:|
| 1 ms | 42 | 390 of 1,092 | 0.009 ± 0.009 |
| 5 ms | 49 | 649 of 1,274 | −0.010 ± 0.005 |
| 30 ms | 47 | 949 of 1,222 | 0.009 ± 0.009 |
| All three (`--mix-networks`) | 138 | 1,988 of 3,588 | 0.120 ± 0.015 |

Six real trials of that fault, with 20 rounds each, lost writes in 14 to 16 of them, which gives −0.05.

For this table, add `-Dcorrelation.preset=pause` to the command, and run 138 trials. Its first 14 seeds alone give 0.24 ± 0.06, so the earlier figure was also the highest of twelve
small samples. The first guess, a value that the harness draws once per trial, was wrong: on one network, the rounds are independent within the error. The default stays at 0.2.

Machines that differ do correlate a trial's rounds. If only a share of the trials can lose writes at all, and the overall risk is 1%, then 23 trials of 120 rounds miss it with
a probability of 0.01% at a share of a third, and of 4% at 13%. All of these systems are the built-in database, and the real trials shared one machine. Real servers are unmeasured.

## The proof of each fault

A yes needs a loss under the same fault on the same type of database. Requiring the same failover tool or version too was
rejected, because the control is allowed to differ in exactly such things. `accept_unproven` is read from a profile's latest
campaign, so that adding or removing an entry takes effect without discarding nights. `correlation` is the highest of the pool, so
that a later file cannot weaken what an earlier one assumed.

One real trial of ten rounds per fault showed that the MySQL guide's async control can give its proofs: it lost writes in 7 rounds of `kill-9`, 8 of
`pause`, 8 of `apply-lag` and 9 of `double-failure`. The guide's other faults, and Patroni's control, were not run this way.

## Exit codes

An async profile, a commit override and a matching loss make the campaign inconclusive, because they speak against the system. A
missing proof, a missing input or too few rounds do not: they would turn every first, short campaign into a failure.

# Running until there is an answer

A team had to guess `repeats`. Too few gave `not_yet` after a whole night, and too many wasted it. An unsafe profile ran all its trials after
its first loss. The bound holds at every look ([the answer's rule](answer-rule.md)), so a campaign may stop as soon as it is met.

## How many trials to start

| Option | Result |
|---|---|
| Treat `repeats` as a minimum, and add to it | A file with `repeats: 25` and a loose bound would run many times the fewest trials. Rejected |
| Check after each trial, and keep all machines busy | Overshoots by the parallelism. By arithmetic, 38 at once on a need of 60 is up to 1.6 times |
| Start what the report's forecast names | It expects further trials like those so far. After one interrupted trial with 1 of 10 rounds, it names 320 trials where 60 suffice |
| Start what is lacking if every further trial is clean and whole | Never starts a trial too many. After excluded rounds or recoveries it takes further, smaller batches. Chosen |

`ShortfallRules` is the last option. Its tests remove the last trial from each finished campaign, and require that the `yes` disappears.

## Where the added trials live

Planning all of them first fails at small bounds: 0.001% takes 320,000 single rounds per fault. It also leaves planned trials that never run,
which make a campaign inconclusive. Storing a growing plan would add a second record that a backup or a rebuild could lack.

An added trial's ID is therefore its row's first ID and a number, and its seed follows from both. Any coordinator derives the trial from an
attempt's labels, so recovery, manifests and seals needed no change. The mode and the bound are labels of the campaign's identity. Otherwise a
`--resume --deadline 1s` without the option would have sealed the campaign as complete.

A complete campaign is not reopened for added trials. A copy of a complete campaign is trusted on a machine that knows nothing else, and that
would then hide a later loss. Pooling a second campaign gives the same evidence.

## When to give up

Without a deadline, three cases would never end: a profile with an unresolved round, a rate of uncovered rounds above the target, and a control
that never loses. Each has a limit in units of the fewest trials for a `yes`. A profile that cannot get a `yes` still runs that many, because a
`no` with its cause is more useful than `not_yet`.

## Comparing and gating

The rounds of one trial share processes and machines, so an interval over rounds would call most identical nights different. `compare` takes
one value from each trial. In `ComparisonRulesTest`, identical systems then differ in about 5% of 2,000 comparisons. A single trial gets no interval.

A threshold is an absolute limit on the observed value, under the worst fault. A gate on a significant change from the previous night was
rejected: it fails one clean night in twenty for each figure, and passes a slow drift.

The first run of `benchmarks/gate.py` failed to catch its slower night. The baseline had 42 ms and later nights with the same settings 20 to 30 ms, so the
limit of 53 ms was above the slower night's 48 ms. The shared disk was suspected. On a tmpfs with two trials at once instead of three, three such nights had 25 to
26 ms, and the slower one failed with 36 ms. Which of the two changes helped was not separated. First rounds took up to five times as long as later ones in that run.

Ten identical nights on a tmpfs then all passed, with medians in one bucket of the histogram (19,967 µs). The slowest round of a night had 20.1 to
24.1 ms, against a limit of 25.0 ms on the median. The slower night failed with 30.0 ms.

# Rules for rounds, and the size of the rules

## Problem

With 120 failovers in a trial, the final read alone misses a write that one failover lost and a rejoin brought back.
The rules also had to stay auditable: they took 2,503 lines before rounds, against a target of 1,500.

## Decisions

The options were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| One inconclusive round among 120 | A `zero_loss` trial. A round with `unread_primary` has bounds of 0 to 0 and may still hide a loss | The trial is inconclusive |
| That trial in a campaign | A rerun. At 99% conclusive rounds only 0.99^120 = 30% of attempts are `zero_loss`, so a night would never finish | Its conclusive rounds count, and 90% of the planned ones complete the trial |
| Such a round in the bound | As a loss: 1% of rounds would keep the bound above 1% | No sample, like a replaced attempt. With an upper bound above 0 or an anomaly it counts as a loss |
| Which absences persist? | All. An unanswered write may be in a stalled link during the read | Those of acknowledged and uncovered writes |
| An unanswered write that a round found and the final read lacks | Lost, although nobody was promised it | Indeterminate, and a `disappeared` anomaly |
| A client without a cut marker | Dead if it had an earlier marker. That misses one that started and died between two cuts | Dead if its slot's successor has the marker. A slot without any marker voids the read |
| Recoveries in the bound | Leaving them out: a fault that always recovers could never reach a yes | They are samples of the fault. A second bound leaves them out |
| Loss windows | All 48,000 of a trial that loses in every round | The 10,000 largest, which makes `result.json` 3.2 MB against 0.6 MB without loss |
| `deadline_missed` | Folding it into `harness_failed`, which needs evidence that the harness failed | Kept |

## Holes found by reading the rules

- The last step of a round was credited with any later promotion, which would have included the next round's.
- Any ack of the read node counted as a promotion's ack, also one from an earlier round.
- One round with an unplanned fault moved the attempt's other losses out of their row.
- A recording without server observations could be `zero_loss`, and an `unknown` setting could get a yes.

## A wrong guess

I expected a failback with a read of the successor to pass once `unread_primary` was lifted. The test gave `no_failover`,
because the round ended on its first primary. The successor's acks now count as the failover.

## Size

| Step | Lines |
|---|---|
| Rounds added; records, sums and wording moved to `checker/result`, summaries to the controller, forecasts to the reports | 1,616 |
| The index of role observations and the assembly of rows moved out | 1,498 |

Most of the reduction is relocation, not deletion. Moving the definition of a promotion out would have saved more, but it
is a rule.

## Time

`VerificationBenchmark` verifies a synthetic trial of 120 rounds and 400 clients (22 MB), with
`-XX:ActiveProcessorCount=8`. Each figure is one run and includes compilation. The 32-core machine had a load average of
117 to 238, so wall times meant nothing.

| Version | Trials | Core-seconds per trial, without loss | With loss |
|---|---|---|---|
| First, serial collector | 32 | 1.8 | 2.1 |
| Hash map in `IdentitySet`, acks split by round once, parallel collector | 48 | 1.5 | 1.6 |

The three changes were not measured apart. In a profile of the first version the lookup by client, CSV parsing and range
intersection led, and the role history did not appear. The second extrapolates to 56 to 62 s for 300 trials on 8 cores.

## Unread primaries without a return

In A, B, C with B unread, a write that only B lacked went unseen. Requiring a read of every primary that acknowledged a
write cut the conclusive rounds of the simulated night to 689 of 720, because some draws switch over and hit the new
primary within milliseconds. There, B is the old primary of the measured failover. The requirement therefore applies to
nodes promoted after the step `fault`.

That rule had its condition the wrong way round, as seed 32697 of the simulation with rounds showed: B acknowledged
nothing, lacked 24 acks, and was replaced by a node that had never followed it. B's acks on C are the evidence that C
took over B's history. Now every unread primary counts, except one before the step `fault` that has such acks. The
simulated night kept 720 of 720 rounds conclusive.

## Figures up to commit df14437

These were not measured again. Their commands are those of that commit.

### Time to verify a night

At `a792730`, the checks of `verify` on 300 synthetic trials of 120 rounds and 400 clients, without loss, take 43.0 s
(39.0 to 43.4) and 321 core-seconds (296 to 327). The benchmark reads one recording 300 times from the page cache, and has no
`campaign.json`.

```sh
mvn -q -pl harness/report -am package -DskipTests dependency:build-classpath -Dmdep.outputFile=target/classpath
taskset -c 0-7 java -XX:+UseParallelGC -Xms32m \
  -cp "harness/report/target/test-classes:harness/report/target/classes:$(cat harness/report/target/classpath)" \
  org.lossmeter.report.VerificationBenchmark out/verification clean 300
```

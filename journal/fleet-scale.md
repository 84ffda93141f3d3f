# A campaign on 1,000 agents

## Problem

Three costs grew faster than the inventory, and the preflight had timed out twice with 120 agents on three cores. We found the three by
reading the code, so no figure says what each change gains by itself.

| Cost with 874 running attempts | Change | Alternative |
|---|---|---|
| Every start sent the manifest, 245 KB, to all 1,000 agents, and waited for their fsyncs | Changes of its lists of attempts go to 32 agents. Findings, seals and each new coordinator still reach all | A copy without the lists for the others would still take 1,000 requests per start, and one version would have two contents |
| Each attempt polled four agents every second. 300 attempts had taken 0.39 to 0.48 cores, so 874 would exceed one | All attempts together poll 150 times a second, and each at least every 10 s | One request per agent for all its attempts saves more, but needs a shared poller in place of a thread per attempt |
| `status` judged every round of every running attempt again | It skips the attempts in which the coordinator has found nothing | Reading `round-findings` would make a derived file an input. A campaign in which most attempts lose writes is still slow to read |
| The preflight waited 10 s plus 30 ms per agent, and TLS gives up on a handshake after 10 s | It waits as long as replies keep arriving, and retries a slow failure | Limiting the concurrent handshakes would let unreachable machines occupy every slot |

## Measured

`benchmarks/many-agents` ran once, on four cores that it shared with its 1,000 agents. The machine was saturated, with 42% steal time, and
`lossmeter --version` took 2.3 s. We stopped the run after 300 of its 3,000 trials.

| Phase | Elapsed | Coordinator's cores | Its peak memory |
|---|---|---|---|
| Preflight, with every agent reached | 29.6 s | 0.69 | 131 MB |
| Starting 800 trials | 32.3 s | 0.60 | 285 MB |
| Monitoring | 20 s sample | 0.83 | 320 MB |
| `status` | 5.8 s | | |

So the target of 2 s for `status` is not shown. A profile of it had no dominant cost: JVM start-up, parsing 2 MB of JSON, and the attempts
that had finished since `campaign.json` was written. The preflight was not repeated with 120 agents in JVMs of their own.
## All 3,000 trials

The benchmark had started the coordinator like the tests do, with only the quick compiler. Java's AES then has no intrinsics, and half of the profile was
the encryption of manifests. It now uses the distribution's launcher. Each column is one run, on 12 cores that the 1,000 agents and other builds shared
(load average 45 to 95).

| Phase | Quick compiler | Launcher |
|---|---|---|
| Preflight, at the first try | 10.7 s, 1.13 cores | 16.1 s, 1.52 cores |
| Starting 800 trials | 7.3 s, 1.32 cores | 9.5 s, 1.89 cores |
| Monitoring 800 | 0.44 cores | 0.36 cores |
| Collecting 3,000 as fast as they end | 67 s, 1.95 cores | 163 s, 0.94 cores |
| Peak memory | 385 MB | 686 MB |
| `status` with 800 running; with 2,999 finished | 1.6 s; 3.2 s | 1.9 s; 2.4 s |

The start exceeds one core for half a minute, in TLS handshakes and compilation. The last `status` parses a `campaign.json` of 6.6 MB in a cold JVM, whose
`--version` alone took 0.5 s. With 800 attempts, each is polled every 5.3 s.

## A real night costs what the lightweight agents omit

They publish no rounds. With 288 real attempts and 11 rounds a second, the coordinator took 2.0 cores, and `status` 7.6 s.

| Cost | Cause | Change |
|---|---|---|
| 71% of the samples, in `RunningFindings` | A round has an open and a closed segment. Each was judged with both segments of three rounds, all decoded again: 9 decodings per round | It keeps the latest segment of the rounds that it needs next. 180 of that night's rounds took 67 to 73 ms each before and 32 to 35 ms after, in three runs side by side, with equal findings |
| 9%, in `AttemptDeadline` | Each poll bound the targets of every possible step | Computed once |
| `status` | 106 invalid attempts of pending trials were analyzed again from their segments, in case of a late finding | While a coordinator runs, it skips those whose recording and findings are the published ones. A first version still analyzed every attempt of a trial with any finding, and took 22.8 s later in that night, on another build's files. Both causes are inferred, and the gain is not measured |
| `--resume` was silent for over 5 minutes | Every adopted attempt judged all its rounds in its first poll, and adoption waited for the late findings of invalid attempts. Agents stop an attempt after 60 s without a poll | Adoption comes first. A backlog is judged in slices of 3 s, on half of the cores. Not repeated at that size |

The decoded segments take 0.9 MB per attempt. Reading `round-findings` at a resume would have saved the backlog, but it makes a derived file an input, and
lacks the sets of absent writes that the next round needs.

What stands in the way of one core: at 33 ms per round, 800 full-rate attempts need about one core for judging alone. Half of that is the rules' set operations on 400
clients, which run twice per round. Judging several rounds at once would divide it, and would delay each finding.

## The first minute, and `status`

These runs had four cores for the coordinator and its 1,000 agents, on a machine whose other cores were busy. The coordinator's profile showed that
compiler threads took 20 of its first 45 CPU seconds, and that elliptic curves took over half of the preflight's samples. Work that waits only for the CPU
uses at least one core, however little of it there is, so only a rate limit can keep it below that. One run each:

| Variant | Preflight | Starting 800 trials | CPU seconds of both |
|---|---|---|--:|
| `95ab930d` | 13.5 s, 1.81 cores | 11.3 s, 1.44 cores | 41 |
| After the first 20, 40 handshakes and 40 starts a second | 28.8 s, 0.95 cores | 23.9 s, 1.19 cores | 56 |
| That, with four times C2's thresholds and no inlining of the curves' arithmetic | 29.3 s, 0.82 cores | 25.1 s, 1.36 cores | 58 |
| That, with the [inlining limits](jit-settings.md) of a trial's agent; chosen | 29.1 s, 0.70 cores | 23.3 s, 0.79 cores | 39 |

The rate limit saves no work, and the last of 800 trials starts 27 s later. With the inlining limits, `verify` of 25 full-rate trials took 15 to 18 s of user time
instead of 19 to 24, in three alternating runs. Their effect on hours of judging was not measured; they cost an agent 9% late in a trial.
A client also computes a P-256 key share that no agent uses, 16% of the preflight's samples. Java 17 can omit it only for the whole JVM, so it stays.

`status` is mostly class loading and linking. Its figures are for a copy with 2,999 results, in two or three alternating runs.

| Change | Gain | Kept |
|---|---|---|
| Parse `campaign.json` once instead of twice, and let picocli inspect one subcommand instead of 17 | 0.1 to 0.7 s of 2.2 to 2.9 | Yes |
| Build Jackson's deserializers on a second thread, from the start of `main` | With the first row, 0.6 to 0.7 s of 2.6 | Yes |
| Skip the running findings of an attempt whose recording has counts, but which `campaign.json` still lacks | Not separable from the noise of the live runs below | Yes |
| A class data archive | 0.1 to 0.6 s | No: the launcher would have to create and invalidate it |
| A larger young generation, lower compile thresholds, fewer picocli converters, no bytecode verification | Each within the noise | No |

Three runs of all 3,000 trials on `dd115bda`. Each passed the preflight at the first try, counted every trial once, and verified.

| Phase | Elapsed (s) | Coordinator's cores | `status` at its end (s) |
|---|---|---|---|
| Preflight | 28.4, 28.4, 28.4 | 0.67, 0.68, 0.67 | |
| Starting 800 trials | 22.9, 23.0, 24.0 | 0.70, 0.72, 0.77 | |
| Monitoring those | 20 | 0.33, 0.32, 0.36 | 1.3, 1.3, 1.6 |
| Collecting 3,000 as fast as they end | 126, 124, 135 | 1.24, 1.26, 1.24 | 1.8, 1.8, 2.0 |

Memory peaked at 518 to 529 MB. Three runs before the last change had 1.6, 2.1 and 2.0 s for the last `status`, so its limit of 2 s has no margin at the end of that burst.
The burst itself exceeds one core. It ends 23 trials a second at about 53 ms of CPU each, whereas 800 trials of three minutes end 4.4 a second. A fifth of
its samples encodes the manifest, once for each of 32 agents at every start; encoding it once is the next gain.

## The time until a continuation

On the cluster of `045c8f67`, a trial's machine was destroyed in round 23.

| Seconds after that | Event |
|--:|---|
| 15 | The coordinator calls the machine lost |
| 26 | It moves the controller |
| 41 | The successor has resumed the round |
| 103 | It aborts, after its own 60 s without a reply from the worker's agent |
| 105 | The attempt is collected |

The 110 s of collection in the [earlier night](where-the-time-goes.md#what-broke-at-the-limit) did not recur. That coordinator was saturated, which is the likely cause; a loss in a
late round was not measured again. The 60 s decide whether a failure [excuses an attempt](lost-machines.md). Counting the coordinator's silence towards them would save 40 s of an
hour's trial, but would make its observation part of that evidence. That remains the known issue `silence-before-move`.

## The main job on one machine

On `95ab930d`, seven loopback agents on four cores ran two trials at a time, in 41 minutes. Each had 400 clients and 60,000 writes/s. The twelve faults had ten rounds
each, with a planned load of 120 s under safe semi-sync and 60 s under async. A ledger machine of both running trials was killed in minute 5. The coordinator was killed in minute 11 and resumed 10 s later.

| | Result |
|---|---|
| Attempts | 25 for 25 trials, none invalid. Both ledger nodes were replaced within 9 s. Exit code 0 |
| Safe semi-sync | 0 of 97,314,610 acknowledged writes lost. 119 of 120 rounds conclusive, none unresolved. One first round was `under_load`, with 96.6% of its writes offered |
| Async controls | All twelve lost writes, in 92 of 120 rounds, from 76,171 (`cluster-power-cut`) to 3,443,913 (`one-way-partition`) |
| Calibration | 357 of 357 planted writes, and no other |
| `verify` | Passed for 25 recordings |

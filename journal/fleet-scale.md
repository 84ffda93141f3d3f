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


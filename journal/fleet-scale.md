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

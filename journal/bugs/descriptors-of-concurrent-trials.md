# An agent ran out of descriptors with several trials

**Found by** a developer (a model), as a remainder of [an earlier fix](open-file-requirement.md).

**Symptom.** An agent with a limit of 400 open files passed the check for each trial of a campaign. With five running, the sixth was invalid with "Too many open files", and its events could not be read.

**Cause.** The limit was checked for one trial, and placement did not know it. The check also left out the client connections that an agent relays for a power cut of a remote primary, two descriptors each.

**Fix.** An agent reports its limit. Each process reserves descriptors as it does memory, and a further trial or a ledger node's replacement starts only where they fit. The reservation of a ledger node covers its
share of the JVM that it runs in. An agent that relays clients checks its limit for them before it starts any process.

| Trials at once | 0 | 1 | 5 |
|---|--:|--:|--:|
| The agent's descriptors, at most | 107 to 124 | 174 | 413 |
| Those of one JVM of ledger nodes | | 103 | 159 |

With a limit of 450, the trials now ran one after another, and the agent used at most 172.

**Test.** `ReservationsTest.admitsOnlyTheTrialsThatFitTheAgentsOpenFileLimit` fails without the fix. The check for relayed clients has no test.

**Cost.** A default trial reserves about 160 descriptors and uses about 60 in the agent, because one budget covers both kinds of process. A limit of 1,024 admits four such trials at once.

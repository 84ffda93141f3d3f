# What excuses an attempt

## Problem

A rerun may replace an attempt only if the harness ended it. Four places decided that, each from its own poll. An agent
that was paused for 14 s turned a real `no_primary` into a lost machine, and the rerun gave exit code 0. An agent that
restarted, or whose disk filled, answered the poll, so its dead nodes were blamed on the database and blocked a yes.

## Choice

`HarnessFailureRules` decides from timed facts, and the controller and the coordinator call it.

- **Lost or slow.** A refused connection, a stopped attempt, a restart and a full disk are observed directly. Silence is
  not. The candidates for a threshold were one poll (10 s), the coordinator's heartbeats (18 s) and the lease (60 s).
  Only after the lease is the difference irrelevant, because a slow agent then stops the attempt itself.
- **Order.** A failure after the cluster had used up `failover.deadline` excuses nothing. A successor controller dates
  a failure from the last checkpoint, so the controller saves one when that deadline passes without a primary.
- **An error alone is no evidence.** A controller can run out of memory because of the loss that it was counting.
- **Abort, not seal.** Sealing would give a fuller recording, but needs the machine that has just failed. The findings
  of the finished rounds are on the other agents already.

## Wrong guesses

- A worker's machine seemed unable to cause `no_primary`. In simulation seed 623 it was a peer of a power cut, whose
  nodes then stayed frozen. Every machine counts now, except one with only ledger nodes.
- A successor first checked the machines and then adopted its round, and so excused a failover that was already missed.
- The rerun after a full disk went to the same machine, because placement had not had a heartbeat since.

## Measured

Five agents on one machine, six `power-cut` rounds, one run each, by hand. Each campaign exited with 0.

| Failure in round 2 or 3 | The attempt |
|---|---|
| A ledger machine's processes stopped | finished with `zero_loss` |
| The trial's disk filled | ended after 5 s |
| The trial's machine, with its controller, stopped | ended after 113 s: the controller's move, then the lease |

## Stopping

A signal or the deadline asks the controller to end the load after its current round. The request returns with the
reply to its progress report, so it needs no further call. A signal allows 2 minutes. The deadline stays a limit: the
request comes a quarter of it earlier, and at most 3 minutes.

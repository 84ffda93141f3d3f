# An oracle that cannot share the product's mistakes

## Problem

The released oracle passed trials whose verdicts were wrong. It took lossmeter's word for replies left
unread at a close, dumped the primary of the highest term at the moment of the verdict, read that term
from records that lossmeter had written, and never looked at the load or the failover.

## Which replies reached the client

| Option | Result |
|---|---|
| Sample `/proc/net/tcp` every 200 ms (released) | Shows what was read, not what arrived. The rest was `ambiguous` and never a violation. |
| `tcpi_bytes_acked` alone | Exact after a FIN. A reset acknowledges nothing, so a delayed ACK would hide the last replies. Not built. |
| Query the client's socket through `sock_diag` after each write | Still races with the close. Not built. |
| `tcpi_bytes_acked` after a FIN, transmitted bytes otherwise | Chosen. A client that resets cannot rule out a discarded reply, so it must report those writes as uncovered anyway. |

Netty does not expose these counters, hence JNA. The tap decodes reply bytes only up to the counter, so the
decoders need no byte offsets. A FIN shows as one extra byte in `tcpi_bytes_received`.

Reproducing the discarded replies on the release took four attempts, of three trials each:

| Scenario | Flagged |
|---|---|
| Stop the workers after the first timed-out close | 0 |
| Pause the primary for 4,900, 4,970 and 5,000 ms with a 5 s timeout | 0; about 100,900 writes were closed before any reply |
| Send the stop from the tap's event loop | 0; in the trial inspected, only 7 of 200 connections were due, and closing them ended before the signal |
| Stop them once so that all connections are due, then again at the next close | 1: bounds of 279 to 279, true loss 357 |

## Load at the fault

Markers alone cannot date the fault: on an idle primary, the last write before the marker is seconds old.
The check takes the latest of `fault.at`, that write, and the moment at which the primary's process stopped.

Wrong guess: that the writes which `conditions.timeout_share` stalls are the unanswered ones on the wire.
That gave 2 false violations in 153 generated trials, both on SQL servers. Writes queued behind a stalled
statement, and slots skipped during the reconnect, never reach the tap. In one of them the wire showed 9
unanswered writes, while the workers counted 906 stalled slots of 1,477. The check now leaves out a client
from an unanswered write to its next ack, for at most `load.timeout` plus 3 s. Without `timeout_share` it
leaves out nothing.

## A campaign whose rerun hides a loss

The first attempt must lose acknowledged writes, all of them uncovered. With 200 ms of link latency it lost
none, because bytes on the wire survive a kill. With the ledger nodes stopped, they read the dead workers'
entries from their sockets on resuming, so the attempt was a plain `loss` with no rerun. A link delay to the
replicas and a link stall to the ledger work. The check fails if the scenario loses nothing or has no rerun.

## Results on the release

| Scenario | The release said | The oracle found |
|---|---|---|
| `hidden_loss` 1, idle primary | `zero_loss` | 0 of about 2,375 writes acknowledged before the fault |
| `hidden_loss` 2 and 5, late promotion | `zero_loss` | A second writable node after the verdict |
| `hidden_loss` 3, log only | 0 to 0 | 865 absent acks |
| `hidden_loss` 4, failback | `loss`, no reasons | 394 more writes lost on the intermediate primary |
| `hidden_loss` 6, cancelled wait | `zero_loss` | Nothing, because that release's clients never cancel |
| `old_disk` 1 and 2 | `loss` | 1,706 and 782 lost under safe settings |
| Clean rerun; only a control; only a calibration | `zero_loss` | 228, 984 and 71 absent acks |

## Rounds

A hook that holds the restore until the oracle has dumped would change the timing under test, so the oracle
dumps every new primary continuously. It uses the first dump after the node's first ack for older writes, and
the last one for the rest. At a load average of 220, with a pause of twice the dump's duration, only 9 of 16
first dumps ended before lossmeter's read did, and a primary that lasted 1.9 s was missed, which showed as 197
misclassified writes. Without that pause in a primary's first 2 s, and at a load average of 20 to 40, 132 of 132
did. The two changes were not measured apart.

## Every primary, and machines that fail

The oracle accepted any loss on an unread primary if the result had the reason `unread_primary`, so it passed an exact count
that was half of the truth. It now takes each primary's loss from its own dumps and requires it to lie within the bounds of
its round, trial and campaign. The upper bound must still be exact unless that reason is given.

Two scenarios had silently stopped testing their subject. The clean rerun cut the clients off before its kill, which is now
`under_load`, and its outside kill followed a fixed sleep. It now waits for the step, and requires the rerun to be clean.

Seeded suites found no wrong answer. Reading the rules for a missing observation, and then building that case, found eight:

| Input | Wrong answer |
|---|---|
| A restart that the role polls miss; a restart beside the successor; a failback to a silent primary; two tenures in one silence | An exact count that was too low |
| Changed bytes in older rows; a harness fault that delays the clients | `zero_loss` |
| Three nights with one seed | Yes, at most 63%, for a fault that loses writes in 75% of its draws |
| A missed failover, then a lost ledger majority | A rerun replaced the attempt |

The suite `operator` generates the first family. In the 82 trials that followed those fixes, its one violation was
the oracle's: it never dumped a first primary that stayed writable and served clients again. It now does.

## Acks that followed the client's shutdown

Under overload with a 500 ms timeout, the oracle once reported 328 acks as delivered but not recorded. The table above assumed that
only a client that discards replies resets its connection. That was a wrong guess. If the tap lags, a client's FIN waits behind its
unsent requests. The client has called `shutdown(SHUT_RDWR)`, so its TCP refuses the tap's next reply with a reset, and the FIN never
arrives. The worker is right: those replies never entered its socket, and the writes are unanswered.

Stopping the oracle's JVM for 700 ms every 2 s reproduced it in three of three trials, with 20 clients, 6,000 writes/s of 512 bytes
and that timeout. 850 acks on 7 of 602 connections were disputed. All 850 lay beyond `tcpi_bytes_acked`, and each of the 7 connections
had an issued write that the tap never received. `TapServerTest` provokes the reset from a socket that is still open.

| Option | Result |
|---|---|
| Excuse every reply beyond `tcpi_bytes_acked` after a reset | Rejected. It would also excuse a worker that closes with unread replies, for the time of a delayed ACK |
| Read the socket's state after each reply | [Chosen later](bugs/oracle-skips-late-acks.md). It costs a system call per write, and the reset can be deferred |
| Excuse such a reply only if it is recorded as unanswered and its connection left a write unsent | Chosen at first, and removed because it relies on lossmeter's record. `late_acks` counted them. The two trials that ran with it had 638 and no violation |

The original 328 acks were not examined again.

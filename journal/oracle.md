# An oracle that shares nothing with the count

## Problem

Unit tests and simulations use the product's own classes, so one misunderstanding can pass both. The
oracle was written from the documented formats and the command line, without reading the counting
code. It takes acks from the wire and rows from a stock driver, and finds the primary by asking the nodes.

All runs below shared a 32-core machine with a load average of 60 to 250. That is a harsh test of
the count and a poor one of timings: 144 of the first 300 random trials had the reason `under_load`.

## Did the client read the ack?

A tap knows what it forwarded, not what the client read before closing.

| Option | Result |
|---|---|
| Accept any forwarded ack that lossmeter calls unanswered | Rejected by reasoning: it would hide a worker that drops acks. |
| Accept them only after a TCP reset, and only from the last 500 ms | Built first. A socket closed with unread data sends a reset, and one byte written after the FIN detects a reply that arrived too late. It gave 0 ambiguous of 1.6 million writes at 60,000/s with 2% timeouts. |
| After a reset, accept only replies newer than the last sample of empty socket queues | Chosen, in commit 1733b53. |

The 500 ms window was a wrong guess. At 200,000 writes/s it reported 390,525 of 28.9 million identities
as misclassified, and random seed 165 reported 79. The three connections inspected had all been reset, with the disputed
acks as their last replies, which is what a reader more than 500 ms behind leaves. Widening the window
would have excused real bugs too. The tap now reads `/proc/net/tcp` every 200 ms: empty queues at both
ends prove that every earlier reply was read. That is tighter than before on a healthy machine. A similar
overloaded trial, with more keys and added timeouts, then gave 0 misclassified of 21.1 million, with
333,485 ambiguous. The two old records have no queue samples, so their cause is inferred, not proven.

Most ambiguous writes come from the first trials of a campaign. In the one inspected, the cold tap read 4,114
requests of a client before it forwarded a reply, and the client had timed out. The same delay probably
kept the clients of one `slow_ledger` trial disconnected; it failed its expectation of a stall.

## Where was the fault?

Comparing timestamps would assume what the markers exist to avoid. The last ack from the old primary
bounds the fault from one side only. The oracle therefore alternates between sampling the tap and reading the
primary's state in `/proc`. In 300 trials its interval averaged 2.0 writes per client and the markers'
38.0. The check fails when the two do not overlap, so an error within the oracle's interval goes unseen.

Seed 162 reported eight late `before` markers. The oracle waited for two tasks on the tap's event loop
and assumed a socket poll between them, but a busy loop runs both in one pass. In isolation that barrier
missed 43 of 3,591 writes. With tasks scheduled from inside the loop it missed 0 of 33,766. Writes that
expire in a driver's queue are now left out of this check, since they never reach the wire.

## What it found in the product

- The settings page said that `ledger.reservation` bounds a dead machine's uncovered writes, which
  meant about 3,000. Four trials left 3,877 to 4,022. Reservations have a deliberate margin for bursts, so
  the page and the suite now use the exact formula. The code is unchanged.
- One of 16 killed workers left a reply of 160 ms uncovered, against a target of 100 ms. Its median
  write latency was 647 ms at the time. The suite's limit remains 100 ms.
- With a slow ledger, one trial reported `no_acks_before_fault` although acks preceded the first
  step's marker. That could only withhold a `zero_loss`. The count is now sampled after the ledger's decision.

Only 43 of the first 300 random trials lost writes, so `simultaneous` was added, where every trial
does. Its 60 trials had bounds that sum to 321,994 and 325,571, around a true loss of 322,159.

## Cost

The tap keeps ranges and only the last 500 ms of single writes. It used 440 MiB for 21 million writes
and wrote 0.7 MB. Identity sets are one bit per write. The first dump made one round trip per key: 75 s
for 0.6 million rows over a 2 ms link. With pipelined pages, and `writes` read concurrently, a whole
check of 21 million writes took 36 s on loopback. The two changes were not measured separately.

## The repeat after the speed changes

Seeds 1 to 300 of `random` ran again with the corrected oracle, timer-paced event loops and the
20 ms group commit. All had counts and none had a violation. The oldest uncovered reply was 140 ms
old. The last section has this run's figures; the first 400 trials had 11.5 million writes,
575,400 truly lost, and 29,852 undecidable acks of which 42 were absent.

A second reading of the checker's changes found them justified but not fully as strict. The rule for
unread acks has no time limit under overload. The dead-machine limit of 4,706 follows the documented
formula, whose exact maximum for that load is 4,569. The MySQL dump trusts lossmeter's replica set to
choose the primary.

## Figures up to commit df14437

These were not measured again. Their commands are those of that commit.

### Measured results

The oracle found no violation in these runs, on one 32-core machine that other work often overloaded.
Each command follows `oracle/run`, and `campaign` also needs `--output DIR`.

| Command | Commit | Result |
|---|---|---|
| `promises --parallelism 8` | `dfadbe5` | All 16 promises passed in 53 trials and three campaigns. The trials had 1.2 million writes, 122,296 truly lost, and 2,257 acks that never reached the ledger |
| `campaign --suite generated --seed 1098 --trials 50` | `dfadbe5` | 24 `loss`, 21 `zero_loss`, 5 `inconclusive`; 17 trials on real servers. 554,518 writes, 92,955 truly lost. All bounds were equal |
| `campaign --suite generated --seed 1001 --trials 180`, stopped after 97 trials | `bf9fdcb` | 52 `loss`, 33 `zero_loss`, 12 `inconclusive`; 32 trials on real servers. 1.2 million writes, 231,264 truly lost. All bounds were equal. With starved workers the write downtime was up to 541 ms off |
| `campaign --suite generated --trials 300` | `09d860c` | 157 `loss`, 93 `zero_loss`, 50 `inconclusive`; 100 trials on real servers. 3.7 million writes, 615,435 truly lost, 497,053 unanswered. All bounds were equal |
| `campaign --suite rounds --trials 120 --set fault.count=30`, split over ten 8-core virtual machines and stopped after 113 trials | `b4ecf13` | 3,330 rounds with harness kills, 2,019 with loss. Of 803,379 truly lost writes, 34,362 reappeared and 99,066 came from an earlier round. 110,323 acks arrived during reads. On these overloaded machines the write downtime was up to 258 ms off |
| `campaign --suite server_rounds --trials 4` | `7c440e9` | 20 rounds each on MySQL, MariaDB, PostgreSQL and Redis; 75 with loss, 12,725 writes truly lost |
| `campaign --suite markers --trials 8 oracle/skew-clocks 5 50 ./lossmeter` | `7c440e9` | All 320 marker pairs enclosed the observed fault. The write downtime was within 13 ms of the wire's |

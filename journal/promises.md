# Status of every promise

A tester (a model) that wrote none of the code listed the promises of the brief, the README, the manual and the changelog, and tried them on
real processes. The first part is that check of 0.4.0, with its weight on the features since 0.3.0. The second part is the older checks.

## Method

| Record | What it holds | Runs |
|---|---|---|
| Trial | The [oracle's](../docs/oracle.md) tap on every client connection, and its own dumps of every primary | 22 trials with 56 rounds, 295,583 writes and 32,664 lost ones; three more from captures |
| Campaign | The same for concurrent attempts on 1 to 7 loopback agents, or without an inventory, while a script killed and paused processes, machines and the coordinator. It also compares the report's totals with the attempts, and runs `verify` | 21 campaigns with 103 failures, 53 attempts, 249 rounds, 285,250 writes and 31,633 lost ones; six more of `oracle/run promises` |
| Application | The list of acks that the tester's own program kept, and a dump of the final primary | 21 trials |

Most runs used `95ab930d`, and the later ones a build with the fix of `ffe2683e`. They shared four cores, at 60 to 1,000 writes/s, and most ran once. So they
show wrong logic, but not a rare race or anything about full size. The drivers around the oracle are not in the repository.

## Finds

| Find | Effect | Status |
|---|---|---|
| On MariaDB, a rewind skipped an application's table `WITH SYSTEM VERSIONING` | **A wrong count.** Safe semi-sync was reported to lose 495 writes, "exact". lossmeter's own restore had left them out | Fixed in `ffe2683e`, which also compares the application's rows after each copy. The same trial then had three `zero_loss` rounds |
| A rewind copied an Aria table outside its snapshot | The applier stopped at a duplicate key, and the round was `restore_failed` | Fixed in `ffe2683e`. Aria and MyISAM then had three `zero_loss` rounds each |
| `--dry-run` accepts an unknown name of a program, hook, SQL or application, and PostgreSQL 15 beside 18 | None on a result. The run itself refuses within seconds | The manual now [says so](../docs/configuration.md) |

No tap or dump could have shown the first find, because the rows really were missing on the new primary. It showed only as a loss under settings that cannot lose.
No run gave a false `zero_loss` or `yes`.

One trial had a violation that was the oracle's stated limit. With 4 KB payloads, the cold tap forwarded 81 acks 2.2 s after their requests, and
`load.timeout` was 1 s. With the default timeout, the same trial had none. Two campaigns ended before one of their scripted failures; their counts were right.

## Promises of 0.4.0

| Promise | Method | Result |
|---|---|---|
| The count is exact, and a write on the new primary is never lost | Every record above: the built-in database, PostgreSQL, MySQL, MariaDB (applications only) and Redis | Held, apart from the first find |
| An ack counts only once a ledger majority has it, and a dead worker's acks are uncovered | Campaigns in which the only worker was killed or paused; an application's worker killed at the fault | Held. The true loss was within the bounds |
| Reprocessing gives the same numbers | `analyze` after each trial, and `verify` after each campaign | Held |
| A shared ledger JVM's crash or pause takes one node from each attempt | Three attempts in the same three JVMs, with three kills and a pause | Held: 18 of 18 rounds conclusive |
| A lost ledger majority is invalid, and its findings still count | Two shared JVMs killed at once | Held. The report said "at least 199", and the unread round had lost 200 more |
| A lost ledger machine is replaced, and costs no round | Killed, restarted and paused machines, also with the coordinator killed or erased right afterwards | Held |
| A lost trial machine costs one round, and nothing counts twice | Machines killed, restarted, and paused for 72 s, on the built-in database and PostgreSQL | Held: 27 kept rounds |
| `--resume` and `--id` keep every finding | SIGKILL and SIGTERM with and without an inventory; the output and state directories erased, once for 70 s | Held |
| An earlier campaign's loss withholds a `yes`, despite `--exclude` | A loss that only a restarted agent knew of | Held: exit code 5, and 0 with the fix. The agent first refused other runs for about 70 s |
| `--until-answer` runs the fewest trials, and stops at a loss | A bound of 60% with a killed coordinator; a profile that loses one round in three | Held: three trials, as computed separately |
| `--require yes` and `--threshold` gate the exit code | `report` with other bounds, failing thresholds, a campaign beside its copy, and a deleted attempt | Held |
| Rounds that end early keep their verdicts | SIGTERM, a first loss under `--until-answer`, and a failed restore | Held |
| An inventory's edit drains a machine | The machine of a running trial was removed from the file | Held |
| Log retention and state transfer change no count | `log_retention_bytes: 0` with wiped replicas, and 17 s of divergence at 16 KB per write | Held |
| Incremental reads find the loss of older rows | An emptied node promoted in each of three rounds, on PostgreSQL and MySQL | Held |
| `load.application` counts the program's own acks | Asynchronous commits, an unlogged table, late acks, no address, a failback, a killed controller; views, triggers, sequences and eight column types through rewinds | Two finds, fixed |
| `failover.manager: command` is counted exactly | The MHA script on MySQL under a lag and a split brain; repmgr with HAProxy and cancels | Held |
| Sites are counted exactly | `site-power-cut` on PostgreSQL and Redis; `site-partition` on MySQL and the built-in database | Held |
| Mixed versions and `rolling-upgrade` work | Redis 6.2 with 8.8; PostgreSQL 15 with 18 is refused | Held |
| A capture has the run-time settings, and no secret | Hand-started PostgreSQL, MySQL and Redis with planted secrets; the two SQL clusters had a weakness that was set at run time | Held. Each trial found the loss |
| Hooks run rounds on an existing cluster | Three rounds on a hand-started Redis | Held |
| Patroni and three Sentinels run lags; real servers get power cuts, `disk-error` and `link-loss`; `load.max_rate` counts extra writes | One trial each | Held |
| Recordings of formats 1 to 7 open with their counts, and give no `yes` | `verify` and `report` on the stored campaign of each format | Held |
| Users' text stays text | Markup, a formula and shell syntax in a profile's, fault's and step's name, through every report, `compare`, `status --serve`, a hook and the printed commands | Held |
| No password or local command reaches a result | Searched the outputs of the trials | Held |

## After the fixes

A script repeats the core of the table and both fixed finds in 25 checks. On `0ddb1e5d`, 23 of its first 24 passed. In the other, the loss had ended the
attempts before the scripted failure of their machine, and the counts were right. That scenario now erases the coordinator before the losing round is read.
A further check compares `status` and `report` on a running and a killed campaign. On `d4339719`, 22 of the 25 ran, with those two, and all passed.
The capture and the older rows of MySQL, and the oracle's failback, were not repeated there.
After the last fix, on `e62ee487`, all 25 ran and passed.

## Not checked

| Promise | Reason |
|---|---|
| Full-size trials, a whole night, many machines, and the default of one worker from 10 million writes | Four cores. The campaigns set `load.workers: 1` instead |
| Staggered starts, and the end of the youngest attempts before a disk fills | One try on a small file system ran a single trial, probably because admission found the cores busy |
| Slow machines, adding a host, follow-ups after a deadline, the owner agent, and agents' TLS | No time |
| `reproduce`, the intervals of `compare`, the Prometheus series, `--on-end` and the JSON Schemas | No time |
| Valkey, PostgreSQL 14, MySQL 8.0, MariaDB 10.6, an upgrade of a SQL server, and a capture of Patroni or Sentinel | No time |
| `load.rate: saturate` with a measured rate, `disk-full`, `torn_writes`, and clock skew | No time. Skew was not applied in the older checks either |
| The coverage of the 95% bound | It needs a simulation, not a record |

## Older checks

These promises are from the manual of `11a4a526`, and testers (models) tried them on the listed commits. **Fixed** means that a test broke the promise and a fix has
landed since. **Was broken** names the known issues of 0.3.0. Four of them are now [stated limits](../docs/guarantees.md#limits), and the README lists none of the others any more.

| | Promise | How it was tested | Commit | Result |
|---|---|---|---|---|
| B1 | The harness reports exactly how many acknowledged writes a failover loses, by fault type. | Existing MariaDB whose replicas filter out the probe table. A wire tap on about 35 trials: built-in, Redis, PostgreSQL, Patroni, MySQL, MariaDB. Unplanned failover after round 1 of a campaign; rows compared with rounds. The scripts of the first independent testers. Compared counts with a wire tap and my own dumps in about 90 trials on the built-in database, PostgreSQL, MySQL, MariaDB, Redis and Valkey. A wire tap and dumps on 101 trials of six databases, 54 of them with double failovers | 11a4a526, c9a7af62, 811da74a, dfb6ab41 | was broken: `late-ack-without-quorum`, `delayed-polls-hide-primary` |
| B2 | A night runs 300 trials on 3-node clusters, each with 400 clients, 60,000 writes/s and 200 million writes. | Only `night.yaml --dry-run`, and 41 of 300 small trials on 16 agents | dfb6ab41 | untested at full size |
| B3 | Twelve faults exist, including kill -9, power cut, pause, one-way partition, full partition and replica lag. | 14 presets; a lag and a kill on real servers; power cuts on Redis and PostgreSQL | 11a4a526 | fixed |
| B4 | A built-in primary-replica database has switchable async, semi-sync and sync replication. | Built-in async, semi-sync and sync, with 3, 4, 5 and 7 nodes. Ran async, semi-sync and sync with 2 to 7 nodes under the tap | 11a4a526, 811da74a | held |
| B5 | Many nodes run per machine, and large trials use up to 1,000 machines. | Only planning with 1,000 aliases of one agent, and inventories of 10,000 hosts | dfb6ab41 | untested on many machines |
| B6 | Every write has a client ID and sequence number; a replicated ledger outside the database is reconciled with the new primary's state and log. | A wire tap against `outcomes.csv` and the counts. Compared state.csv and outcomes.csv with the tap and a dump | 11a4a526, 811da74a | held |
| B7 | A write counts as acknowledged only once its ack is durable on a majority of ledger nodes. | A wire tap against `outcomes.csv` and the counts. A wire tap and dumps on 9 stock presets with varied rounds (72 rounds), and on the random schedules. Checked every recorded ack against the wire while ledger nodes (of 3 and 5) were killed, damaged and cut off. A wire tap and dumps on about 85 trials of six databases, with killed and paused harness processes. A wire tap and dumps on 101 trials of six databases, 54 of them with double failovers. A wire tap on 35 trials of the built-in database, Redis and Valkey | 11a4a526, 6139edd5, 811da74a, 9d845424, dfb6ab41, 332d51a2 | held |
| B8 | Acks that a crashed client never recorded are reported as uncovered, never as safe, also when the ledger lags. | Workers killed, stopped for 40 s, or cut off from the controller. Killed and paused workers; every wire ack was recorded or uncovered. A wire tap and dumps on about 85 trials of six databases, with killed and paused harness processes. A wire tap and dumps on 101 trials of six databases, 54 of them with double failovers. A wire tap on 35 trials of the built-in database, Redis and Valkey | 11a4a526, 811da74a, 9d845424, dfb6ab41, 332d51a2 | held |
| B9 | Every issued write is classified exactly once: present, lost or indeterminate. | Pooled a killed campaign with its copy, a link, and its resumed or rebuilt version. Overlapping findings of a killed campaign of 11a4a526. 47 random trials on PostgreSQL, MariaDB and MySQL; 25 had a failover or recovery, 8 lost writes. A wire tap against `outcomes.csv` and the counts. A wire tap and dumps on 9 stock presets with varied rounds (72 rounds), and on the random schedules. The scripts of the first independent testers. Checked that each sent write has one outcome, and that classes and rounds sum. A wire tap and dumps on about 85 trials of six databases, with killed and paused harness processes. A wire tap and dumps on 101 trials of six databases, 54 of them with double failovers. A wire tap on 35 trials of the built-in database, Redis and Valkey | 7f13eb76, 414560f1, 11a4a526, 6139edd5, 811da74a, 9d845424, dfb6ab41, 332d51a2 | fixed |
| B10 | A write that exists on the new primary is never reported lost. | 47 random trials on PostgreSQL, MariaDB and MySQL; 25 had a failover or recovery, 8 lost writes. Lost writes against the dumps, also with rounds. 12 random double-failover schedules (built-in, Redis, Sentinel) with a tap and dumps; a directed restart beside the successor. The scripts of the first independent testers. Checked that each lost write was missing from a dump of a primary. A wire tap and dumps on about 85 trials of six databases, with killed and paused harness processes. A wire tap and dumps on 101 trials of six databases, 54 of them with double failovers. A wire tap on 35 trials of the built-in database, Redis and Valkey | 11a4a526, 6139edd5, c9a7af62, 811da74a, 9d845424, dfb6ab41, 332d51a2 | fixed |
| B11 | Loss windows are per-client sequence numbers relative to the fault, unaffected by clock skew of 5 to 50 ms. | Offsets against markers; markers against the instant in /proc (built-in power cut, PostgreSQL pause). Compared offsets with markers.csv (no clock skew applied) | 11a4a526, 811da74a | held |
| B12 | Reprocessing a recorded trial produces identical numbers. | `analyze` against `result.json` after each tapped trial. `verify` on 31 format 3 recordings and one campaign; `analyze` on 9. Four came from fresh runs of the release. Compared analyze with result.json after each tapped trial. A wire tap and dumps on 101 trials of six databases, 54 of them with double failovers | 11a4a526, 6139edd5, 414560f1, 811da74a, dfb6ab41 | held |
| B13 | A trial whose ledger lost its majority is marked invalid rather than reported. | Majority stopped during the load, final read and recording; killed during the recording. Killed two ledger nodes, or paused them for 4 s, at the seal, final read and recording. Ledger nodes stopped briefly or for long, and killed | 11a4a526, 811da74a, 1e6596a1 | fixed |
| B14 | A true loss rate of 0.01% stays measurable when 1-2% of writes time out. | Planted 0.01% loss with 2% timeouts on 60 connections: 13 of 13 found (for one connection see C17) | 811da74a | held |
| B15 | Reconciling 200 million rows finishes within minutes. | The full-size recording: `analyze` 7 s, `verify` 9 s | 9d845424 | held |
| B16 | The system itself is written in Java. | Listed the sources: all are Java, except the launchers and two helper scripts | dfb6ab41 | held |
| C1 | The guarantees hold while harness processes crash, pause, lose power or are partitioned. | Partitions of workers, controller and ledger nodes; kills and pauses at the seal, final read and recording. Stalled the ledger after the promotion, paused the routers, and paused the controller between steps and at a read | 11a4a526, 811da74a | fixed |
| C2 | Outcomes come only from the sealed ledger; an entry is committed when a majority has fsynced it and all earlier entries. | A wire tap against `outcomes.csv` and the counts. Damaged and restarted ledger nodes one at a time under the tap | 11a4a526, 811da74a | held |
| C3 | A worker sends only reserved sequence numbers, and a restarted client gets a new ID. | A wire tap against `outcomes.csv` and the counts. A wire tap and dumps on 9 stock presets with varied rounds (72 rounds), and on the random schedules. The tap saw no unissued identity, and none twice without load.retries. A wire tap and dumps on about 85 trials of six databases, with killed and paused harness processes. A wire tap and dumps on 101 trials of six databases, 54 of them with double failovers. A wire tap on 35 trials of the built-in database, Redis and Valkey | 11a4a526, 6139edd5, 811da74a, 9d845424, dfb6ab41, 332d51a2 | held |
| C4 | Every reply that reached a client's socket is an outcome; a possibly discarded reply is uncovered. | 47 random trials on PostgreSQL, MariaDB and MySQL; 25 had a failover or recovery, 8 lost writes. A wire tap against `outcomes.csv` and the counts. A wire tap and dumps on 9 stock presets with varied rounds (72 rounds), and on the random schedules. Compared wire replies with outcomes on all six databases, with retries, cancels and transfers. A wire tap and dumps on about 85 trials of six databases, with killed and paused harness processes. A wire tap and dumps on 101 trials of six databases, 54 of them with double failovers. A wire tap on 35 trials of the built-in database, Redis and Valkey | 11a4a526, 6139edd5, 811da74a, 9d845424, dfb6ab41, 332d51a2 | held |
| C5 | A killed worker normally leaves under 100 ms of traffic uncovered; loss of its machine adds at most `n + 4 sqrt(c n) + 8 c` numbers. | A killed worker left 50 ms uncovered; without its marks file, 755 numbers of at most 862 | 811da74a | was broken: `slow-writes-uncovered` |
| C6 | Loss of a ledger minority, or of its machine, changes no verdict and costs no round. | Five ledger nodes: two cut off with the controller, two killed at the seal, single nodes with damaged disks. Cut the power of two of five ledger nodes, and killed one ledger machine's agent | 11a4a526, 811da74a | held |
| C7 | A ledger majority that is down at once, or out of contact for `ledger.quorum_timeout`, gives `ledger_majority_lost`, even if all nodes return. | Majority stopped during the load, final read and recording; killed during the recording. Ledger majority killed in the phase `recording`: invalid, with 120 lost writes as on the tap. Killed or paused a ledger majority in three phases. Ledger nodes stopped briefly or for long, and killed | 11a4a526, 01941ead, 811da74a, 1e6596a1 | fixed |
| C8 | A shorter pause or partition, or a disk stall on a ledger majority, leaves the trial valid. | Disk stall on all ledger nodes, with and without a duration. Paused a majority for 1.5 s, cut it for 1.2 s and for 7 of 10 s, and stalled its disks for 8 s | 11a4a526, 811da74a | fixed |
| C9 | A restarted ledger node drops entries from its first damaged record, and catches up before it votes. | Five ledger nodes: two cut off with the controller, two killed at the seal, single nodes with damaged disks. Truncated, flipped, emptied and rolled back ledger.log before restarts | 11a4a526, 811da74a | held |
| C10 | A write in the new primary's state is present; an acknowledged one in neither state nor log is lost; all others are indeterminate. | 47 random trials on PostgreSQL, MariaDB and MySQL; 25 had a failover or recovery, 8 lost writes. Lost writes against the dumps, also with rounds. A wire tap and dumps on 9 stock presets with varied rounds (72 rounds), and on the random schedules. Compared the lost list with acks that the final dump lacked. A wire tap and dumps on about 85 trials of six databases, with killed and paused harness processes. A wire tap and dumps on 101 trials of six databases, 54 of them with double failovers. A wire tap on 35 trials of the built-in database, Redis and Valkey | 11a4a526, 6139edd5, 811da74a, 9d845424, dfb6ab41, 332d51a2 | held |
| C11 | Writes are compared by identity, after the primary has applied its own log. | Lost writes against the dumps, also with rounds. The scripts of the first independent testers. Ran apply-lag with apply_backlog false on the built-in database and MySQL under the tap | 11a4a526, 811da74a | fixed |
| C12 | The true loss lies within the bounds: lower = lost; upper adds acknowledged log-only, uncovered absent, and acks an unverified primary may have lacked. | Overlapping findings of a killed campaign of 11a4a526. 47 random trials on PostgreSQL, MariaDB and MySQL; 25 had a failover or recovery, 8 lost writes. True loss against the bounds. Controller killed in the phase `recording`: 115 lost writes as on the tap. 12 random double-failover schedules (built-in, Redis, Sentinel) with a tap and dumps; a directed restart beside the successor. The scripts of the first independent testers. The tap's true loss was within the trial's bounds in every valid trial. A wire tap and dumps on about 85 trials of six databases, with killed and paused harness processes. A wire tap and dumps on 101 trials of six databases, 54 of them with double failovers. A deposed Redis master that Sentinel elected again | 7f13eb76, 414560f1, 11a4a526, 01941ead, 6139edd5, c9a7af62, 811da74a, 9d845424, dfb6ab41, 332d51a2 | fixed |
| C13 | Unanswered writes affect neither bound. | 2,269 unanswered writes left the bounds at 13 to 13. A wire tap and dumps on 101 trials of six databases, 54 of them with double failovers | 811da74a, dfb6ab41 | held |
| C14 | Each client's `before` and `after` markers enclose the fault; offsets count from `before` of the step `fault`; a missed marker gives ranges without offsets. | Offsets against markers; markers against the instant in /proc (built-in power cut, PostgreSQL pause). A wire tap and dumps on 9 stock presets with varied rounds (72 rounds), and on the random schedules. Compared each lost write's offset with its marker (the true instant was not checked) | 11a4a526, 6139edd5, 811da74a | held |
| C15 | The first matching verdict applies: `invalid` (exit code 4), `loss` (3), `inconclusive` (5), `zero_loss` (0). | Verdicts of the trials above; invalid results have no counts. Checked verdicts against counts and reasons (not the exit codes). A wire tap and dumps on 101 trials of six databases, 54 of them with double failovers | 11a4a526, 811da74a, dfb6ab41 | held |
| C16 | `no_primary`, `multiple_primaries`, `final_read_failed`, `recording_damaged`, `harness_failed` and `deadline_missed` each give `invalid` without counts. | Verdicts of the trials above; invalid results have no counts. Caused no_primary and harness_failed; neither had counts | 11a4a526, 811da74a | held |
| C17 | `zero_loss` needs load at the fault, an effect of every step, a failover and one settled primary; no error, timeout, rerun or missing observation leads to it. | Recorded step times against their real effect. Delayed link, then SIGKILL: built-in, and Redis against a tap. Delayed link, then `disk-full`. Workers stopped before and after the marker of the step `fault`. The scripts of the first independent testers. Got zero_loss without load by a ledger stall, paused routers and conditions.timeout_share, and after a controller pause. A wire tap and dumps on 101 trials of six databases, 54 of them with double failovers. Load stopped by a proxy around pauses, fallbacks and switchovers; about 100 ordinary rounds. Idle primaries under Sentinel, stages, skew, two primaries and stalled cancels | 11a4a526, 01941ead, 6139edd5, 414560f1, 811da74a, dfb6ab41, 17313116, 332d51a2, 7ee9440b | was broken: `overstated-detection-timeout`, `client-stall-behind-waiting-commit`, `step-masks-idle-primary`, `stalled-cancel-behind-waiting-commit` |
| C18 | Each of the thirteen inconclusive reasons in any round prevents a trial's `zero_loss`. | `disk-full` exits are planned; a corruption exit and SIGKILL in the restore are unplanned. SIGHUP to a node that the restore starts. No trial with a reason in any round was zero_loss. A backend and a postmaster killed under Patroni | 01941ead, 811da74a, 9d845424 | was broken: `transient-setting-change`, `exit-during-patroni-transition` |
| C19 | Under 90% acks in the 5 s before the first step gives `insufficient_acks`; under 97% offered load gives `under_load`. | All ledger nodes paused between the marker and an ack-triggered kill: `under_load`. Workers stopped before and after the marker of the step `fault`. Paused and killed workers before the promotion. Idle primaries under Sentinel, stages, skew, two primaries and stalled cancels | 01941ead, 6139edd5, 414560f1, 811da74a, 332d51a2, 7ee9440b | was broken: `stalled-cancel-behind-waiting-commit` |
| C20 | A round is `fault_missed` unless every trigger fired and every step had an observed effect on each target. | Recorded step times against their real effect. Delayed link, then SIGKILL: built-in, and Redis against a tap. Delayed link, then `disk-full`. Lasting link faults and restarts under one Sentinel | 11a4a526, 01941ead, 332d51a2 | fixed |
| C21 | Ten anomalies are detected: `log_only`, `state_only`, `reappeared`, `disappeared`, `duplicate`, `unexpected`, `corrupt`, `rejected_present`, `torn_transfer`, `damaged_node`. | An account changed with psql during round 1 of 2. One older row changed inside a valid frame on a middle round's primary (3 runs); one inverted byte in a running primary's state. Killed a node while the restore started it: false damaged_node | 11a4a526, 01941ead, 811da74a | fixed |
| C22 | Every primary that may have acknowledged a write is verified, or the round is `unread_primary` with a raised upper bound. | True loss against the bounds. Restarts beside a successor, paused successors. Paused an unread MariaDB primary until a failback: unread_primary with a sufficient bound. A wire tap and dumps on about 85 trials of six databases, with killed and paused harness processes. A wire tap and dumps on 101 trials of six databases, 54 of them with double failovers. A deposed Redis master that Sentinel elected again | 11a4a526, 6139edd5, 811da74a, 9d845424, dfb6ab41, 332d51a2 | fixed |
| C23 | An acknowledged write that any read lacks stays lost; the final read decides unanswered and rejected writes. | Lost writes against the dumps, also with rounds. Checked lost writes against every dump over three rounds. A wire tap and dumps on about 85 trials of six databases, with killed and paused harness processes. A wire tap and dumps on 101 trials of six databases, 54 of them with double failovers. A wire tap on 35 trials of the built-in database, Redis and Valkey | 11a4a526, 811da74a, 9d845424, dfb6ab41, 332d51a2 | held |
| C24 | A round's read counts the older rows and reads all of them if the count differs; a read that lacks a cut or overlaps a promotion is ignored. | One older row changed inside a valid frame on a middle round's primary (3 runs); one inverted byte in a running primary's state. Wiped restarting primaries so that older rows vanished (built-in, PostgreSQL, Redis). A wire tap and dumps on 101 trials of six databases, 54 of them with double failovers | 01941ead, 811da74a, dfb6ab41 | held |
| C25 | Until a round's read ends, lossmeter does not fence, demote or repair a node for the failover tool. | In one trial with three Sentinels, the Redis logs attribute every role change to a Sentinel | 811da74a | held |
| C26 | Rounds end early on a failed read or restore, no single primary, a promotion between rounds, or step failures in three consecutive rounds; earlier results stay. | A MySQL restore that timed out. The scripts of the first independent testers. Failed restores ended the rounds and kept earlier results. A MariaDB backlog that needs over 12 minutes | 11a4a526, 811da74a, d9747217 | fixed |
| C27 | An unplanned event affects only the rounds that it overlaps. | Unplanned failover after round 1 of a campaign; rows compared with rounds. The scripts of the first independent testers. A kill during the restore made the finished round unresolved | c9a7af62, 11a4a526, 811da74a | fixed |
| C28 | A replaced controller skips finished stages; a round whose steps it interrupts is never `zero_loss`. | Controller killed at the seal, final read and recording, or stopped for 35 s. Controller killed in the phase `recording`: 115 lost writes as on the tap. `duration_from` with a link stall, a pause, no promotion and a killed controller. Killed the controller during steps and at the seal, final read and recording. A wire tap and dumps on about 85 trials of six databases, with killed and paused harness processes | 11a4a526, 01941ead, 414560f1, 811da74a, 9d845424 | fixed |
| C29 | The twelve `all` presets and eight `extended` presets act as tabulated; only the marked ones accept a recovery. | 14 presets; a lag and a kill on real servers; power cuts on Redis and PostgreSQL. Varied rounds: 13 presets on the built-in database, 2 on Sentinel, 3 on Patroni. Presets with a fallback timeout of 1 h or 2 h are refused. 19 presets on real servers. Lasting link faults and restarts under one Sentinel | 11a4a526, 6139edd5, 811da74a, dfb6ab41, 332d51a2 | fixed |
| C30 | With several rounds, five in six draw an applicable variation from the seed, and no round damages more than one disk. | Varied rounds: 13 presets on the built-in database, 2 on Sentinel, 3 on Patroni | 6139edd5 | held |
| C31 | Steps run in order with the listed actions, selectors, ranges, `one_of`, triggers, `unless` and `duration_from`. | `duration_from`; overlapping pauses; effects without a duration. `duration_from` with a link stall, a pause, no promotion and a killed controller. A controller pause changed the order of a step and an effect's end without a reason. Four `promote` schedules | 11a4a526, 414560f1, 811da74a, 7ee9440b | was broken: `power-cut-delays-survivor`, `replica-confirms-during-power-cut`, `async-power-cut-completes-fsync`, `promote-shares-term`, `second-promote-target-outranks` |
| C32 | A step that the database or machine cannot apply is refused before any trial starts. | Disk steps on a Sentinel; `wait_count` on the built-in database; two changes of one setting | 11a4a526 | fixed |
| C33 | A process killed by `harness_faults` restarts unless `auto_restart: false`; the controller always restarts. | A worker killed by `harness_faults` | 11a4a526 | held |
| C34 | `seed` determines the draws and the load; `fault.replay_round` runs only that round's draw. | fault.replay_round 3 gave round 3's draw and targets (the load's draws were not compared) | 811da74a | held |
| C35 | The built-in database loses nothing under safe semi-sync; each of its five unsafe settings loses writes under the named fault. | 21 varied rounds of safe semi-sync and sync, with 4 and 5 nodes. Two damaged disks with a catching-up replica (empty, corrupt, restarted again; one `sync` run with a snapshot), against a client tap. 4 runs: 3 `zero_loss`, 1 `no_primary`, no true loss. A fifth (semi-sync, snapshot) never reached its fault. 5 rounds of power cuts with 20 to 90 MB of torn or corrupt log; 6 varied `damaged-log-tail` rounds across 32 MiB files. A catching-up replica, and a torn, corrupt or empty primary disk. The scripts of the first independent testers. Safe semi-sync and sync lost nothing with 3 to 5 nodes; unsafe settings lost writes | 11a4a526, 01941ead, 6139edd5, 811da74a | fixed |
| C36 | It speaks RESP2 with the listed commands, requests up to 2 MiB and replies up to 64 MiB; `RPUSH` is atomic. | 16 slow `LRANGE` readers; 200 abandoned `SNAPSHOT`s; 200 concurrent `CHECKSUM`s with 30 MB of keys. The scripts of the first independent testers | 01941ead, 11a4a526 | fixed |
| C37 | Its role changes are durable, repeatable and refused for an older term; a disk error or corrupt `term` ends the process. | 5 rounds of power cuts with 20 to 90 MB of torn or corrupt log; 6 varied `damaged-log-tail` rounds across 32 MiB files. The scripts of the first independent testers | 01941ead, 11a4a526 | fixed |
| C38 | A repointed node lists removed records in `truncated-term-*.csv`, keeping 64 MiB and always the latest file. | The truncated-term files listed exactly the 3,120 lost writes (the 64 MiB limit was not reached) | 811da74a | held; the promise has changed since |
| C39 | The built-in manager fences, awaits a quorum, promotes and repoints; under safe settings a restarted built-in node has no vote until it has caught up or all nodes report. | 21 varied rounds of safe semi-sync and sync, with 4 and 5 nodes. Two damaged disks with a catching-up replica (empty, corrupt, restarted again; one `sync` run with a snapshot), against a client tap. 4 runs: 3 `zero_loss`, 1 `no_primary`, no true loss. A fifth (semi-sync, snapshot) never reached its fault. A catching-up replica, and a torn, corrupt or empty primary disk. The scripts of the first independent testers. Five nodes, with the manager killed at the fault | 11a4a526, 01941ead, 6139edd5, 1e6596a1 | fixed |
| K1 | A campaign runs profiles x faults x repeats, up to 100,000 trials; each profile and fault runs once before any repeat. | Plan order with two faults of one type; a plan of 100,000 trials (none run) | 11a4a526 | fixed |
| K2 | The answer is `no` if an acknowledged write was lost or is only in the log, even in an invalid attempt. | `status`, `report` (text, JSON, CSV, JUnit) and `verify` on running and killed campaigns with a loss. An attempt directory restored from a backup after a clean round. Ledger majority killed in the phase `recording`: invalid, with 120 lost writes as on the tap. A later round's loss after an uncovered round, with the agent unreachable at the first resume. Losing rounds, then: agent paused 70 s; agent disk full; agent and coordinator killed. One run each. The scripts of the first independent testers. Partitioned the coordinator from agents that then committed a loss. A losing campaign interrupted in 28 cases; random kills, pauses, backups and rebuilds. Pooled server variants with a killed losing night; a profile with `faults: [none, kill-9]`. Pooled nights with changed or unreadable settings, with losses and unresolved rounds. A losing campaign interrupted in 32 ways; pools of changed servers | 7f13eb76, 414560f1, 01941ead, 11a4a526, 811da74a, 9d845424, dfb6ab41, d9747217, 332d51a2, a5eaa469, 7ee9440b | was broken: `backup-on-another-machine`, `restated-mode-splits-plan` |
| K3 | `yes` needs every fault's bound at the target (1%), at least one without recoveries, no unresolved round, and passed controls and calibrations. | Bound threshold is right (63% against 64%), but both finds give "yes" beside an unread loss. Pooled nights with different node files, faults and backups. Pooled server variants with a killed losing night; a profile with `faults: [none, kill-9]`. Pooled nights with changed or unreadable settings, with losses and unresolved rounds | 811da74a, 9d845424, dfb6ab41, d9747217 | fixed; the promise has changed since |
| K4 | Anything else is `not_yet`, including an unreadable server setting or a format 1 recording; the report estimates the nights needed. | Checked not_yet, and the forecast of 296 failovers and 99 nights after 3 rounds | 811da74a | fixed |
| K5 | The bound is one-sided 95% Clopper-Pearson, per round and per trial: 25 clean rounds give 11.3%, 59 give 5%, 299 give 1%. | Compared the bounds of 1, 2 and 3 clean rounds, and the total of 299, with the formula | 811da74a | held; the promise has changed since |
| K6 | A control passes if it loses writes; a calibration passes if exactly the acknowledged planted writes are lost. | Ran a control and a 1% calibration, and recounted both (passing cases only) | 811da74a | held |
| K7 | An excluded round is no sample, an uncovered round counts as a loss in the bound, and an unresolved round rules out `yes` despite reruns. | The scripts of the first independent testers. Pooled nights with changed or unreadable settings, with losses and unresolved rounds | 11a4a526, d9747217 | fixed |
| K8 | A campaign exits with 3 for a loss under test; 5 for an unfinished trial, uncovered or unresolved round, failed control or calibration, or no profile under test; otherwise 0. | A later round's loss after an uncovered round, with the agent unreachable at the first resume | 11a4a526 | fixed |
| K9 | An attempt without loss and with under 90% conclusive rounds is rerun with a new seed, up to `max_reruns` (0 to 10); its findings still count. | A fault without failover with max_reruns 1 gave two seeds, and --resume added no attempt | 811da74a | held |
| K10 | An attempt degraded before its fault is queued again up to three times without using a rerun. | Killed the primary before each fault with max_reruns 0; four attempts ran | 811da74a | held |
| K11 | On SIGINT, SIGTERM or the deadline, attempts get 2 minutes to finish their round, use no rerun, and the process exits within 4 minutes. | SIGTERM before the fault and after a round of a campaign. SIGHUP by closing the terminal (exit in 6 s); SIGTERM with the agent paused (17 s). Resumed a killed campaign with --deadline 1s while its attempt ran | 414560f1, 11a4a526, 811da74a | fixed |
| K12 | After SIGINT or SIGTERM, `trial` exits with 3 or 5, not 4. | SIGTERM to a trial in round 2 gave exit code 5 | 811da74a | held |
| K13 | `--deadline` starts no trial that would end later; `--parallel` limits concurrent trials. | --deadline 1s started none of 20 trials; --parallel was not exercised, since only one trial fits on 3 cores | 811da74a | held |
| K14 | `--dry-run` checks settings and server files, and prints cores, memory, disk and hours. | `--dry-run` with 100,000 trials and invalid option values. A short settle time under Patroni | 11a4a526, 332d51a2 | fixed |
| K15 | `--resume` is safe to repeat after a crash, keeps the seed, and needs the same trials, build and host names. | SIGKILL, SIGHUP, SIGTERM and agent death, each followed by `--resume`, local and remote, while polling `status` and `report`. `--resume` without the inventory. `--resume` of a remote campaign without `--inventory`. `--resume` from a backup taken during the load, after the campaign ended. A losing campaign interrupted in 28 cases; random kills, pauses, backups and rebuilds. Nine campaigns on five agents with random kills, wiped directories and restored backups. A losing campaign killed at seven stages, pooled before and after `--resume`; five nights on three agents | 414560f1, 11a4a526, 9d845424, dfb6ab41, 3564f8f3 | was broken: `archived-parent`; the promise has changed since |
| K16 | When the coordinator is killed, local trials stop, remote ones continue, and `--resume` collects them. | SIGKILL, SIGHUP, SIGTERM and agent death, each followed by `--resume`, local and remote, while polling `status` and `report`. `--resume` while the agents of an uncollected loss are down. `--resume` of a remote campaign without `--inventory`. Plain --resume collects a running attempt; the advised --deadline 1s discards its finished rounds. A losing campaign interrupted in 28 cases; random kills, pauses, backups and rebuilds. Nine campaigns on five agents with random kills, wiped directories and restored backups. A losing campaign killed at seven stages, pooled before and after `--resume`; five nights on three agents. `verify` of a killed campaign with an uncollected attempt | 414560f1, 7f13eb76, 11a4a526, 811da74a, 9d845424, dfb6ab41, 3564f8f3, 332d51a2 | was broken: `unattended-lease-expires` |
| K17 | `--resume` with an empty directory rebuilds the campaign from the agents and fences the old coordinator. | Rebuild in a new directory after SIGTERM, an agent's restart and SIGKILL. Two live coordinators; then a resume of the fenced one. The scripts of the first independent testers. Paused a coordinator, rebuilt elsewhere, continued the first; it was fenced and the loss counted once. A losing campaign interrupted in 28 cases; random kills, pauses, backups and rebuilds. Nine campaigns on five agents with random kills, wiped directories and restored backups | 414560f1, 11a4a526, 811da74a, 9d845424, dfb6ab41 | was broken: `rebuild-without-any-copy`, `expired-night-not-rebuilt`; the promise has changed since |
| K18 | `--resume` refuses if a recording is damaged, or one with a finding was deleted. | `--resume` while the agents of an uncollected loss are down. `--resume` on a stale copy of a remote campaign; `status` and `report` without `round-findings/`. An attempt directory restored from a backup after a clean round. `--resume` with a damaged `SHA256SUMS`. Nine campaigns on five agents with random kills, wiped directories and restored backups | 7f13eb76, 414560f1, 11a4a526, dfb6ab41 | fixed |
| K19 | A full output volume or a dead local agent gives exit code 1, and `--resume` continues. | SIGKILL, SIGHUP, SIGTERM and agent death, each followed by `--resume`, local and remote, while polling `status` and `report`. Output volume with 20 to 420 KiB free during collection (13 sizes), then resume and verify. Filled a tmpfs output volume with local and remote agents; exit code 1, then --resume worked | 414560f1, 11a4a526, 811da74a | held |
| K20 | A hung attempt is invalid after 10 minutes plus 1.5 times its load plus its waits; 10 minutes without a usable machine give a partial result. | Cut all agents off without a deadline; invalid after 691 s, partial result 10 minutes later | 811da74a | held |
| K21 | `report` pools attempts only with identical, known profile name, build, settings and server versions and settings; others become numbered variants. | Pooled four nights with two builds and two settings; three variants. Pooled nights with different node files, faults and backups. Pooled server variants with a killed losing night; a profile with `faults: [none, kill-9]`. Pooled nights with changed or unreadable settings, with losses and unresolved rounds | 811da74a, 9d845424, dfb6ab41, d9747217 | fixed |
| K22 | Attempts with the same seed count their clean rounds once; a campaign without `seed` draws a new one. | Three nights in three directories, the first killed. Three nights at one path, archived after a deadline with a loss. Pooled two nights with one seed; clean rounds counted once | 7f13eb76, 811da74a | fixed |
| K23 | `compact`, `spread` and `auto` place processes as tabulated; a night's trial fits on 2 cores, 8 GiB and 24 GiB of disk. | Compared compact, spread and auto on four agents with the table; the night's size only by --dry-run | 811da74a | held |
| K24 | A trial starts when its estimate fits 85% of its machines; too little memory or disk is refused. | A trial that needs 35 TB was refused; two 1.4-core trials did not share 3 cores | 811da74a | held; the promise has changed since |
| K25 | An inventory lists up to 10,000 hosts, with ranges and ports; an agent serves one run at a time. | `trial` on an idle agent of a running campaign. Eight nights with a very large inventory | 11a4a526, dfb6ab41 | fixed |
| K26 | The agent restarts an exited harness process and replaces a controller stopped for 30 s; a crash loop gives `harness_failed`. | A stopped controller was replaced after 30.6 s; 20 worker kills gave harness_failed | 811da74a | held |
| K27 | An agent that is silent for 15 s, has a full disk, or failed an operation gets no trials for the stated period. | A paused agent got no trial; the backoff periods were not measured | 811da74a | held |
| K28 | Loss of a non-ledger machine gives `harness_failed` and costs only a rerun; a recording that returns replaces the invalid result. | A later round's loss after an uncovered round, with the agent unreachable at the first resume. Losing rounds, then: agent paused 70 s; agent disk full; agent and coordinator killed. One run each. Cut off the ledger agents or the controller's agent, and filled an agent's disk; a returning recording replaced the invalid result. An agent paused for 25 to 40 s in a fault. Nine campaigns on five agents with random kills, wiped directories and restored backups | 11a4a526, 811da74a, 9d845424, dfb6ab41 | fixed; the promise has changed since |
| K29 | A stopped or killed agent's processes are killed; after a restart it serves its recordings. | Agent restart with a flipped bit in an old attempt. Nine campaigns on five agents with random kills, wiped directories and restored backups. A losing campaign killed at seven stages, pooled before and after `--resume`; five nights on three agents | 11a4a526, dfb6ab41, 3564f8f3 | fixed |
| K30 | An agent stops an attempt after 60 s without contact, and keeps only its logs and recording. | Killed the coordinator and the controller's agent; a ledger agent deleted its data after 60 s | 811da74a | held |
| K31 | A recording is stored on a majority of the ledger's machines. | With four agents the recording was on three ledger machines, or two with one dead, and a resume found it | 811da74a | held |
| A1 | MySQL, MariaDB, PostgreSQL 15+, Redis and Valkey start from `PATH` or `binary_directories`, and `replication.*` configures them as tabulated. | Default semi-sync kill-9 trials on PostgreSQL 15, Redis and Valkey, and with the example my.cnf on MySQL and MariaDB. With libpq's variables exported | 811da74a, dfb6ab41 | fixed; the promise has changed since |
| A2 | MySQL connections check `autocommit` and `sql_log_bin`, PostgreSQL ones `synchronous_commit`; each reply's row count and transaction state are checked. | The scripts of the first independent testers | 11a4a526 | fixed |
| A3 | Redis connections check the primary role, and an ack needs enough servers from `WAIT` or `WAITAOF`. | A wire tap with WAIT (sync) and WAITAOF; `wait_count: 2` on five nodes, without a tap | 11a4a526 | held |
| A4 | MySQL error 1290 and SQLSTATE 25006 are rejections; a PostgreSQL success with a warning is an ack. | A wire tap trials with `close`, `cancel` and `both`; cancels under TLS on PostgreSQL, Patroni and MariaDB. PostgreSQL with 25006 errors and cancelled commits, against the tap | 11a4a526 | held |
| A5 | Refused: `sync` on MariaDB, and `failover.restart_as_primary` on MySQL and MariaDB. | Requested each listed setting | 811da74a | held |
| A6 | Refused on PostgreSQL with the built-in manager: `fallback_timeout`, `apply_backlog: false`, and `switchover` under `sync`. | Requested each listed setting | 811da74a | held |
| A7 | Refused on Redis and Valkey: `fallback_timeout`, `apply_backlog: false`, `apply-stall`, and with one Sentinel, link faults between nodes after a failover. | Requested each listed setting and step. Lasting link faults and restarts under one Sentinel | 811da74a, 332d51a2 | fixed; the promise has changed since |
| A8 | Refused on real servers: `disk-delay`, `disk-full`, `wipe: corrupt`, and `disk-stall` with `signal` or `power-cut`. | Requested the four step kinds on MySQL (disk-stall with signal only) | 811da74a | held; the promise has changed since |
| A9 | `sentinel-quorum` runs three Sentinels with quorum 2, settled only when all answer and agree. | One sentinel-quorum kill-9 trial with TLS; disagreeing Sentinels not tried | 811da74a | held |
| A10 | Patroni performs every failover, with three etcd members and HAProxy; cascading replicas and `nofailover` on the first node are refused. | Ran the Patroni walkthrough, and files with nofailover and replicatefrom | 811da74a | held |
| A11 | The `namespace` back end refuses delays, bandwidth limits, `replica-lag` and `apply-lag`. | Requested link-limit, replica-lag and apply-lag with namespace | 811da74a | held; the promise has changed since |
| A12 | `my.cnf`, `postgresql.conf`, `redis.conf`, `patroni.yml` and `sentinel.conf` run unedited; later files, then `database.settings`, override earlier ones. | About 85 dry runs, refusals compared with 11a4a526; 7 trials on stock or near-stock files of Debian, PostgreSQL and Patroni, and a small my.cnf. Dry-ran about 50 realistic files, and compared a plugin-load list with a real mysqld. `init_file` with aliases and session variables. A replica's file on Redis 6.2 | 7f006d29, 811da74a, d9747217, 332d51a2 | fixed |
| A13 | With server files, `replication.*` is observed, the weakest node decides, and a disagreeing stated value is refused. | Disagreeing stated values are refused, but a file that really runs async is observed as semi-sync. A moved data directory beside a stale `postgresql.auto.conf` | 811da74a, dfb6ab41 | fixed |
| A14 | The report lists each required setting change with both values, and each isolation change by name. | Read the changed and replaced settings in both walkthroughs' output | 811da74a | held |
| A15 | Unknown names, invalid values, Galera, Group Replication, Citus and Redis Cluster are refused before any trial. | Dry runs of unknown names, groups, start-up SQL, ACLs and renamed commands; built-in MySQL, MariaDB and PostgreSQL option names against the drop lists. A short settle time under Patroni | 7f006d29, 332d51a2 | fixed |
| A16 | MySQL instance groups need `group_suffix`; replication filters need `schema` and are refused if they exclude any of it. | Dry runs of unknown names, groups, start-up SQL, ACLs and renamed commands; built-in MySQL, MariaDB and PostgreSQL option names against the drop lists. The scripts of the first independent testers | 7f006d29, 11a4a526 | fixed |
| A17 | Refused: an unreadable `init_file`, start-up SQL naming replication or durability settings, and files whose commits wait over 30 s for replicas that never confirm. | Dry runs of unknown names, groups, start-up SQL, ACLs and renamed commands; built-in MySQL, MariaDB and PostgreSQL option names against the drop lists. The scripts of the first independent testers. `init_file` with aliases and session variables | 7f006d29, 11a4a526, d9747217 | fixed |
| A18 | PostgreSQL includes and `postgresql.auto.conf` are read, and named standbys select nodes. | Patroni trial with `synchronous_commit=off` in the data directory's auto.conf: observed async, verdict loss. The scripts of the first independent testers. A moved data directory beside a stale `postgresql.auto.conf` | 7f006d29, 11a4a526, dfb6ab41 | was broken: `log-receiver-as-standby`, `unlocated-data-directory` |
| A19 | Refused for Redis: an include with a missing directory, `allkeys-*` with `maxmemory`, a renamed required command, and a `sentinel.conf` without exactly one group. | Dry runs of unknown names, groups, start-up SQL, ACLs and renamed commands; built-in MySQL, MariaDB and PostgreSQL option names against the drop lists. The scripts of the first independent testers | 7f006d29, 11a4a526 | fixed |
| A20 | The MySQL walkthrough answers "not yet" after 16 failovers, and the Patroni walkthrough answers "no". | Ran both walkthroughs as written from the distribution directory | 811da74a | held |
| A21 | On an existing cluster, trials run one at a time with one round, using only `external`, `wait`, `heal` and client link faults. | Campaign with a 100 s cleanup; `--resume` during the old cleanup; a paused agent that returns. Finished, refused and interrupted trials on existing clusters of four databases, with a marker password. A cascade, a `sha256_password` account and a `utf16` server | 11a4a526, 9d845424, 332d51a2 | was broken: `wide-charset-refused`; the promise has changed since |
| A22 | An old primary that the tool neither demotes nor stops gives `multiple_primaries`. | Promoted an existing Redis replica without demoting the primary | 811da74a | held |
| A23 | The listed account privileges suffice; an unreadable setting is `unknown` and rules out `yes`. | Only the listed privileges on Redis, MySQL, MariaDB and PostgreSQL; `unknown` settings not tried. Attached MySQL with a `PRIVILEGE_CHECKS_USER` that has the documented grants. One attached failover each with the documented privileges: MariaDB and PostgreSQL (transfers), Redis (ACL user). Finished, refused and interrupted trials on existing clusters of four databases, with a marker password. Accounts with `ALL`, nested roles and ed25519 | 11a4a526, 7f006d29, 9d845424, d9747217 | fixed |
| A24 | Behind `database.endpoint`, acks are credited to the node that answered, and link faults are refused. | Redis behind HAProxy with TLS; PostgreSQL behind PgBouncer, with a crash and with `PAUSE`. Failed over existing MySQL, MariaDB and PostgreSQL behind HAProxy with TLS, and recounted the rows | 11a4a526, 811da74a | fixed |
| A25 | `cleanup_hook` runs after every attempt, also an interrupted one, with `LOSSMETER_CLUSTER` and a two-minute timeout. | The scripts `cleanup-hook-skipped-after-agent-death` and `hook-child-survives-agent`. 100 s cleanup after a normal end, SIGTERM and SIGKILL of the coordinator; SIGKILL of the agent. Sent INT, TERM, HUP and KILL to the coordinator during a hook (TERM and KILL also with two agents), with a 70 s cleanup_hook on Redis. Finished, refused and interrupted trials on existing clusters of four databases | 414560f1, 11a4a526, 811da74a, 9d845424 | was broken: `cleanup-awaits-next-run` |
| A26 | A hook gets the four `LOSSMETER_*` variables, must exit with 0, is judged by `expect`, and is killed if it outlives its attempt. | The scripts `cleanup-hook-skipped-after-agent-death` and `hook-child-survives-agent`. The four variables; a failing hook; SIGKILL of the coordinator and of the agent during a hook | 414560f1, 11a4a526 | was broken: `slow-partition-hook`, `demotion-after-cancel`, `switchover-pause-counts-as-idle` |
| A27 | An `external` step without a hook waits for `lossmeter confirm`. | A manual step and `lossmeter confirm` on Redis | 11a4a526 | held |
| A28 | Writes follow a fixed schedule, and each scheduled write is counted as sent, skipped or dropped. | `load.rate: auto` on PostgreSQL; sent plus skipped against scheduled | 11a4a526 | held |
| A29 | `load.rate: auto` doubles from 352 writes/s and takes two thirds of the last sustained rate, once per profile. | `load.rate: auto` on PostgreSQL; sent plus skipped against scheduled | 11a4a526 | held |
| A30 | By default half of the SQL clients cancel on timeout, and a success after a cancel is an ack. | A wire tap trials with `close`, `cancel` and `both`; cancels under TLS on PostgreSQL, Patroni and MariaDB. PostgreSQL with 25006 errors and cancelled commits, against the tap. A wire tap and dumps on about 85 trials of six databases, with killed and paused harness processes. A wire tap and dumps on 101 trials of six databases, 54 of them with double failovers | 11a4a526, 9d845424, dfb6ab41 | held |
| A31 | With transfers, an account that differs from its stored transfers rules out `zero_loss` for every round. | Transfers in the random trials gave no false `torn_transfer`; no torn account was planted. An account changed with psql during round 1 of 2. A wire tap and dumps on 101 trials of six databases, 54 of them with double failovers | 11a4a526, dfb6ab41 | held |
| A32 | `load.sql` runs in each write's transaction; a set-up error ends the trial, and a later error leaves the write unanswered. | `load.sql` in the random trials; a table in another schema. `load.sql` with a CHECK violation at sequence 20. Counted load.sql's rows against the result, and caused set-up errors | 11a4a526, 811da74a | fixed |
| A33 | With `load.retries`, a success or duplicate-key error on any send is an ack; retries need one write per commit. | Retries and duplicate-key acks against the tap. Retries on PostgreSQL, MySQL and MariaDB; duplicate keys on the tap. Retries on three existing clusters; PostgreSQL's 388 lost writes equalled old primary minus new primary. A wire tap and dumps on about 85 trials of six databases, with killed and paused harness processes. A wire tap and dumps on 101 trials of six databases, 54 of them with double failovers | 11a4a526, 811da74a, 9d845424, dfb6ab41 | held |
| A34 | A jar in `adapters/` or `adapter_jars` adds a `database.type`, and its digest is part of the build version. | Built the example jar; the version gained its digest | 811da74a | held |
| A35 | The example adapter builds against the distribution; `lossmeter-test-adapter` checks `zero_loss`, `loss`, password leaks and unknown settings. | Ran build.sh and lossmeter-test-adapter as written | 811da74a | held |
| O1 | With Linux, JDK 17+ and Maven, `./lossmeter demo` builds, runs a campaign, and prints its answers and report path. | Ran demo from a freshly built archive. The demo on 2 cores | 811da74a, 332d51a2 | held |
| O2 | `mvn verify` needs no database server and passes on 2 cores. |  |  | untested |
| O3 | `mvn package -DskipTests` writes an archive to `harness/cli/target/`, and the manual's commands run in its unpacked directory. | Built a copy with mvn package, unpacked it, and ran verify, --dry-run and demo | 811da74a | held |
| O4 | Every command has `--help`, and `lossmeter completion` works in bash and zsh. | Ran --help of 15 commands and sourced the completion in bash; zsh is not installed | 811da74a | held |
| O5 | Exit code 1 is an internal or I/O error, and 2 is a usage error. | Usage errors gave 2 and analyze to /dev/full gave 1; status to /dev/full gave 0 once | 811da74a | fixed |
| O6 | Input is YAML or JSON up to 3 MB, nested or dotted, with lists up to 1,000 elements and the stated number, share and duration syntax. | 30 variants of a campaign file: 23 equal, 7 refused, none misread. Four trials at the tabulated limits | 11a4a526 | held |
| O7 | An unknown, repeated or invalid setting gives exit code 2 with its file and line; defaults and ranges are as tabulated. | 30 variants of a campaign file: 23 equal, 7 refused, none misread. Four trials at the tabulated limits | 11a4a526 | held |
| O8 | Limits: 100 steps; `fault.count` x `load.clients` at most 2,000,000; rounds within 7 MiB; step durations at most 1h; `interval` at least 50ms. | Exceeded the limits on steps, clients x rounds, rounds, duration and interval | 811da74a | held |
| O9 | Refused: an empty campaign file, a `failover.deadline` within the detection timeout, and two-node elections with `require_quorum`. | Tried a comment-only file, a deadline equal to the detection timeout, and two nodes | 811da74a | held |
| O10 | `--set` overrides the file, and the `settings` object of `trial.json` is a valid input file. | `settings` of `trial.json` as the input file. Recorded settings of real servers as input | 11a4a526, 9d845424 | fixed |
| O11 | Relative paths in a local configuration start at that file's directory. | Relative password, certificate and hook paths | 11a4a526 | fixed |
| O12 | Every trial and campaign writes `report.html`, one printable file without scripts; each chart bar links to its worst trial. | HTML, Markdown, CSV and JUnit with markup, quotes and formulas in profile and fault names | 11a4a526 | held |
| O13 | `analyze` prints verdict, loss windows, cause and rerun command, and exits with the verdict's code. | `analyze`, its JSON against `result.json`, line counts of `writes` against the counts | 11a4a526 | held |
| O14 | `analyze --format json` reproduces `result.json` byte for byte from `recording/` alone, in any locale. | `analyze`, its JSON against `result.json`, line counts of `writes` against the counts | 11a4a526 | held |
| O15 | `writes --class` lists every write of the class, also when `result.json` is shortened; for an invalid trial it lists the rounds' lost writes and exits with 4. | `analyze`, its JSON against `result.json`, line counts of `writes` against the counts. Compared writes with the counts of each round in 16 recordings | 11a4a526, 811da74a | held |
| O16 | `report` verifies, pools, compares the latest two campaigns, and exits with the pooled verdict's code, or 4 if verification fails. | Pooled a killed campaign with its copy, a link, and its resumed or rebuilt version. Damaged checksums; stray `.DS_Store` files; a read-only directory; two diverged copies. The scripts of the first independent testers. `verify` and `report` on fresh, running and killed campaigns of formats 3 and 5 | 7f13eb76, 414560f1, 11a4a526, d9747217 | fixed |
| O17 | `report --output` writes six formats; in JUnit a loss fails, `not_yet` is skipped, and an inconclusive result is an error. | HTML, Markdown, CSV and JUnit with markup, quotes and formulas in profile and fault names | 11a4a526 | held |
| O18 | Downtime is the sum of a round's ack gaps of at least 80 ms, accurate to 100 ms per gap. | Gaps on the wire, with stopped workers and takeovers | 9d845424 | was broken: `starved-worker-downtime` |
| O19 | A loss gets an observation, a cause, a fix and a rerun command; a setting is named only if the round shows its mechanism. | Checked cause, fix and rerun command for fallback and async losses; did not run the commands. A campaign's rerun command; a node that cannot restart | 811da74a, 332d51a2, 7ee9440b | was broken: `failed-restart-blames-primary` |
| O20 | `verify` exits with 0 only if checksums, results and totals match and no recording is unlisted; otherwise with 4. | Nine alterations of `result.json` and `campaign.json` of 11a4a526; eight pass. Damaged checksums; stray `.DS_Store` files; a read-only directory; two diverged copies. `verify` on 31 format 3 recordings and one campaign; `analyze` on 9. Four came from fresh runs of the release. The scripts of the first independent testers. A losing campaign interrupted in 28 cases; random kills, pauses, backups and rebuilds. `verify` and `report` on fresh, running and killed campaigns of formats 3 and 5. `verify` of a killed campaign with an uncollected attempt | 7f13eb76, 414560f1, 11a4a526, 6139edd5, 9d845424, d9747217, 332d51a2 | fixed |
| O21 | `docs/recount.sql` reproduces the bounds apart from unverified primaries; `examples/audit` has 3,012 issued, 2,620 present, 0 lost and 392 indeterminate. | `recount.sql` in DuckDB on 7 trials of formats 1 to 3. Ran recount.sql in DuckDB on 16 recordings | 11a4a526, 811da74a | held |
| O22 | `status` and the Prometheus metrics show findings as soon as a round ends. | `status`, `report` (text, JSON, CSV, JUnit) and `verify` on running and killed campaigns with a loss. Each published version of the findings compared with the final lost writes, bounds and reasons, in about 20 trials. The scripts of the first independent testers. Compared round-findings and status with the final result. Simulation seed 8,429,778 | 7f13eb76, 414560f1, 6139edd5, 11a4a526, 811da74a, 7ee9440b | was broken: `stale-final-finding` |
| O23 | Files have the documented columns and properties, in UTF-8 and RFC 4180; ranges are inclusive, maximal and sorted. | Checked that ranges are sorted and maximal, and parsed CSV and JUnit with markup and non-ASCII names | 811da74a | held |
| O24 | `summary.json` may be deleted, and is ignored once it or the recording changes. | Deleted one summary.json and edited another; the report's counts stayed | 811da74a | held |
| O25 | Formats 1 and 2 open in every command, with the same counts, and are never rewritten; `verify` passes and names each correction. | Finished and resumed campaigns of 11a4a526 report and verify; a killed one reports, and fails `verify` by design. Nine alterations of `result.json` and `campaign.json` of 11a4a526; eight pass. Campaigns run by 1a0fc0f and df14437: `verify`, `status`, `report`, `writes`, `ledger dump`, `data`. Verified 28 recordings of 0.2.0: all 20 presets, unplanned faults, SIGHUP and a kill. `verify` on 46 recordings of formats 3 and 5. `verify` and `report` on fresh, running and killed campaigns of formats 3 and 5 | 7f13eb76, 414560f1, 11a4a526, 811da74a, dfb6ab41, d9747217 | fixed; the promise has changed since |
| O26 | `ledger dump` prints a node's data directory, and exits with 4 at a damaged record. | `ledger dump` of an intact, a damaged and a wrong directory | 11a4a526 | held |
| O27 | After an unexpected loss, anomaly or failed calibration, data directories are kept within `--data-budget` (10 GB). | Rebuild after an agent's restart | 11a4a526 | fixed |
| O28 | An agent deletes its oldest data beyond `--data-limit` (50 GB), but never a recording or log. | Three losing campaigns with a 300 kB --data-limit; the oldest data went, its logs and recording stayed | 811da74a | held |
| O29 | `data` lists kept data; `--prune` deletes what `--older-than` and `--attempt` select; only `--prune-all` deletes agents' recordings and logs. | `data` on a killed campaign and with an empty `--attempt`. `data` on another user's copy, and with a damaged findings file. The scripts of the first independent testers. `--older-than` just after a trial on several agents | 7f13eb76, 414560f1, 11a4a526, dfb6ab41 | fixed |
| O30 | `trial --hold` keeps the servers running, with their addresses in `processes.json`. | Queried the servers in processes.json after trial --hold | 811da74a | held |
| O31 | The launcher honours `JAVA_HOME` and `LOSSMETER_OPTS`, caches at most 40 MB per build, and handles non-ASCII paths under the POSIX locale. | Tried a wrong JAVA_HOME and a non-ASCII path under LC_ALL=C; cache size not measured | 811da74a | held |
| O32 | The oracle shares no class with lossmeter and exits with 1 after a violation; `promises` prints `PASS`, `FAIL` or `UNTESTED`. | Nine selected runs of `promises` | 9d845424 | held |
| O33 | A 200-million-write trial gets its verdict 13 to 40 s after the load, with a recording of about 10 MB. | 200,161,250 writes at 700,000/s in one round: the verdict took 8.4 s, and the recording has 1.2 MB | dfb6ab41 | held |
| S1 | An agent listens on loopback by default, and any other address needs `--credentials`. | --listen 0.0.0.0 without credentials was refused | 811da74a | held |
| S2 | Agents use mutual TLS with one shared key pair, or without credentials a token in `~/.lossmeter`. | An agent with an empty `agent.token`. Another key pair, a token against a TLS agent, an agent of another version; `credentials` twice. The scripts of the first independent testers | 7f13eb76, 11a4a526 | fixed |
| S3 | A trial's processes authenticate with a token. | Sent requests without a token to a held trial's database, ledger and manager ports | 811da74a | held |
| S4 | An agent accepts no command line from the network. | A hook name that is a command line was not run by the agent | 811da74a | held |
| S5 | A local configuration's programs, files and passwords never cross the network. | A hook's argument in an agent's local configuration is not in the coordinator's output; no wire capture | 811da74a | held |
| S6 | Addresses, paths, identities, TLS, accounts, commands, start-up SQL and modules in server files are replaced or dropped, and their values are never recorded. | Marker password in malformed files, searched for in dry-run output and trial directories. Put a marker into about 45 odd server files; only a my.cnf value with the escape "\s--" had its tail printed | 7f006d29, 811da74a | fixed |
| S7 | A trial from a user's `my.cnf` touches none of the user's servers, and loads only the semi-sync plug-ins. | Pointed my.cnf paths at a canary directory, and read the servers' loaded libraries | 811da74a | held |
| S8 | Patroni's consensus store, addresses, accounts, `pg_hba`, `initdb`, callbacks and `pre_promote` are replaced. | Gave patroni.yml canary callbacks, pre_promote, post_init and archive_command | 811da74a | held |
| S9 | A `database.settings` name that runs a command, loads code or names a path is refused. | Tried 13 names; MariaDB's language passes | 811da74a | fixed |
| S10 | Passwords are in files, never in process arguments or messages. | Non-ASCII passwords with quotes on existing Redis, MySQL and MariaDB, searched for in the output. The token in no world-readable file after Redis and PostgreSQL trials with `--keep-data`. Marker password in malformed files, searched for in dry-run output and trial directories. The scripts of the first independent testers. Searched output and logs for a marker password after failed logins and interruptions, and process arguments for the token. Finished, refused and interrupted trials on existing clusters of four databases, with a marker password. A marker password in failed logins and set-ups, and in 58 server files | 11a4a526, 7f006d29, 811da74a, 9d845424, dfb6ab41 | fixed |
| S11 | The recording holds a digest of `load.sql`, never its statements. | A marker string in `load.sql`, in the random trials and with a replica's error. Searched trial directories for a load.sql literal; it was only in a started PostgreSQL's own log after an error | 11a4a526, 811da74a | fixed |
| S12 | On an existing cluster, a trial writes only to its own table or key prefix. | Attached MySQL with a `PRIVILEGE_CHECKS_USER` that has the documented grants. Attached Redis with `volatile-lru`, load run to its memory budget. The scripts of the first independent testers. Checked application data after trials; MySQL and MariaDB held. Finished, refused and interrupted trials on existing clusters of four databases. Finished, refused and interrupted trials on five servers; transfers under `sql_safe_updates` and MyISAM; a Redis key table that doubles | 7f006d29, 11a4a526, 811da74a, 9d845424, dfb6ab41 | was broken: `unchecked-applier-privileges`, `long-pause-blocks-host` |
| S13 | With `database.tls`, clients verify certificate and host name, and started servers accept only TLS. | Wrong host name on a Redis node, an endpoint and MariaDB; client certificate on Redis; plain connections to started SQL servers; TLS with Sentinel, Patroni and Valkey. Plain connections to all five started servers; wrong name and unknown CA on existing SQL clusters | 11a4a526, 811da74a | held |
| S14 | Servers run as the agent's user, or as `nobody` under root. | Listed the users of held trials' processes under root | 811da74a | held |
| S15 | The `namespace` back end leaves the machine's firewall unchanged. | Listed the machine's nft ruleset during held namespace trials | 811da74a | held |
| S16 | CSV text that a spreadsheet would evaluate gets a leading `'`. | HTML, Markdown, CSV and JUnit with markup, quotes and formulas in profile and fault names. Profile and fault names that start with =, +, - and @ got a leading quote | 11a4a526, 811da74a | held |

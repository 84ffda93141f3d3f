# Test suites

## Problem

`mvn verify` took 44 minutes on 8 cores. Maven built one module at a time, and ran one trial at a time, although a trial
mostly waits. CI passed when the tests of a real server were skipped.

## Choice

Tests that need a server, and most that take over 20 s, have the tag `extended`. Maven builds modules in parallel, and
the modules with long tests run their methods concurrently (`tests.perCore`). The simulations use every core that they
get, so the trials of `system-tests` start after them. On idle machines `mvn verify` then took 4 min 14 s on 8 cores and
8 min 6 s on 2 (`51387a6`, one run each).

CI runs the extended suite beside a second build of a copy, which has the linters and the tests on PostgreSQL 15.
Error Prone is thus not on the longest path. The whole script took 9 min 58 s on 32 cores with other load
(`63913757`, one run, packages already installed).

## Options

The times below are from a 32-core machine with other load.

- Six trials at once took 12.5 minutes for 127 tests, on about six cores. None was inconclusive, at a load average of up
  to 220. CI runs twelve.
- One JVM per test class in the adapters: `PostgresqlReplicationTest` alone took 138 s. With concurrent methods its
  module took 80 s, under less load.
- Simulation classes in sequence took 253 s, with five threads for seeds and one for each mutant. They now share a pool.
- One queue of all test classes outside Maven was not built: CI would no longer run the documented command.

## Wrong guesses

- `--threads=0.5C` makes Maven 3.8 fail on one core.
- `wait` on a background pipeline that has ended ignores `pipefail`, so a failed build would have passed. The pipeline
  runs in a subshell.

## A saturated disk, and 31 minutes

The suite grew to 31 minutes on 32 idle cores, and failed once: a MySQL trial had a steady latency of 350 ms and too few acks.
That trial ran on 4 cores beside twelve loops of `mysqld --initialize`, each of which writes 200 MB. One run each, on a machine with other load:

| The trial's files | The loops | Median latency, ms | Commits/s of 400 |
|---|---|--:|--:|
| Disk | None | 9.4 | 382 |
| Disk | On the disk, on 4 other cores | 260 | 136 |
| tmpfs | None | 2.5 | 402 |
| tmpfs | On the disk, on 4 other cores | 2.2 | 399 |
| tmpfs | On the tmpfs, on the trial's cores | 8.6 | 380 |

So the disk starved it, and cores hardly do. A first probe suggested the opposite: beside a single burst of twelve installations, the 99th
percentile of an fsync was only 17 ms.

A PostgreSQL case of `AdapterContractTest` had once lost 4 writes under load. That is a right count, and follows from the test's set-up. Half of its
clients cancel after 5 s, and PostgreSQL acknowledges a cancelled wait for a replica. The lag lasts 2 s, so a commit must already have been
stalled for 3 s. With `load.timeout=700ms` and no other load, the same trial lost 10 writes in that way. The test is unchanged.

| Change | Effect |
|---|---|
| The extended tests' temporary files are on a tmpfs | See above. The default tests and those on PostgreSQL 15, with its power cuts, stay on the disk |
| Five builds share the tests by tag and by three skip flags | The system tests waited 16 minutes for the tests of `adapter-mysql` and `simulation`, and now wait only for the compiler. One build is `mvn verify` itself |
| The system tests' processes use the class data archive | They had inherited a class path that began with `target/test-classes`, for which the JVM refuses the dump. The gain here was not measured alone; [startup.md](startup.md) has 7 CPU-seconds a trial |

The script then took 21 min 16 s (8770d33e, one run, with some other load), and no trial was starved. The cores were 95% busy for the first five minutes.

| Build | Starts at | Takes | Tests |
|---|--:|--:|--:|
| Extended system tests and the oracle | 0:00 | 12:11 | 318 |
| `mvn verify` | 0:00 | 9:46 | 4,323 |
| Extended simulations | 0:00 | 7:25 | 119 |
| Extended tests of the other modules | 0:00 | 8:17 | 485 |
| Lint and PostgreSQL 15, then the example adapter | 8:19 | 12:56 | 213 |

The last build is the critical path, and runs alone on four threads for its last nine minutes. More threads would shorten it, but it wrote up
to 250 MB/s to the disk with four, so that was not tried.

Not built:

- **A lock or budget for the disk.** It would serialize the MySQL tests, and cannot span several Maven builds.
- **Shared initialized data directories.** An installation takes 2 CPU-seconds, and its script holds the attempt's password, so the product would need a path for tests alone.
- **`/dev/shm`.** The adapters refuse a user's data directory under that path, and some tests name their temporary directory.
- **`nice` as the only isolation.** With the kernel's autogroups it ranks only the processes of one session, and each trial has its own.

## Fewer trials at once

A trial of PostgreSQL with a power cut uses 34 CPU-seconds in 26 s. Copies of it ran on a tmpfs and 6 cores of a busy machine:

| Trials at once | Each takes, s | Failed |
|---|--:|---|
| 5 | 48 to 58 | 0 of 26 |
| 9 | 77 to 135 | 0 of 18 |
| 9, beside 12 busy loops | 84 to 213 | 6 of 12: [a timeout of the cut](bugs/slow-power-cut.md), too few acks, or a ledger that lost its majority while the JVMs started |

The script had saturated the cores in its first half, and left most of them idle in its last nine minutes. The system tests now run seven at once instead of
twelve, and the simulations follow `mvn verify`. By the times above, neither becomes the critical path.

The one failure of CI had [another cause](bugs/exit-during-power-cut.md), and its log could not show it: Maven marks only the first line of a message with `[ERROR]`.
That line now has the exit code, the verdict, its reasons and the load average, and `.ci/print-failures` ends the log with one line for each failed test.

Under overload, the dump of the class data archive did not finish within any trial, because it runs under `nice`. Every later trial started without the archive.

After these fixes, 106 timing-sensitive system tests (Patroni, failover tools, MySQL, lost machines, power cuts) passed once, four at a time on 6 cores.

# The FUSE volume's throughput

## Problem

The volume had to reach 0.8 times the commit rate of the loop devices. PostgreSQL reached 0.59 with 32 clients, and MySQL stopped
near 1,600 commits a second with 32 and with 400 clients.

## Profile and roofline

`strace` of the volumes' reads from `/dev/fuse` showed the requests by thread. On a MySQL replica, three in four were
writes of 68 bytes on average, from the one thread that appends to the relay log. It writes each event separately, five for a commit, and
confirms only afterwards. There were no lookups of extended attributes, because the kernel stops them after one `ENOSYS`.

- **MySQL.** 1,600 commits a second are 125 µs for each write, most of it two wake-ups of idle virtual cores. The loop devices' 8,000 commits
  leave 25 µs, including MySQL's own work. No round trip meets that, and more threads in the volume cannot help one caller.
- **PostgreSQL with 32 clients.** A commit waits for up to two fsyncs on the primary and two on a standby. At 1 ms each, that is
  4 of the measured 5.3 ms. The host's disk took 125 to 151 µs, so the volume modelled a disk that was seven times slower.

## Options

Commits per second, on four groups of 8 cores of an otherwise idle machine. The groups ran at the same time, which lowered all figures.
Each cell has one or two runs, so only the large differences count. Commit d2633667 has the polling.

| Variant | PostgreSQL, 32 | PostgreSQL, 400 | MySQL, 32 | MySQL, 400 |
|---|---|---|---|---|
| Loop devices | 6,801, 6,313 | 14,295, 16,324 | 1,750, 2,443 | 6,793, 7,283 |
| The first volume | 5,195, 5,430 | 12,657 | 1,320, 1,349 | 1,535, 1,492 |
| Only polling for 60 µs after a request | 5,214, 5,056 | 13,174, 13,815 | 1,899, 1,920 | 2,211, 2,413 |
| Only an fsync of 300 µs | 7,725, 7,703 | 13,968, 11,578 | 1,125, 1,390 | 1,288 |
| Only the kernel's writeback cache | 3,585, 4,097 | 12,792, 12,937 | 3,120, 3,106 | 6,311, 7,746 |
| Polling and 300 µs | 8,108, 7,886 | 13,770, 13,438 | 1,882, 1,987 | 1,644, 1,969 |
| Writeback cache and 300 µs | 6,906, 6,763 | 12,737, 12,628 | 3,818, 4,077 | 5,872, 6,818 |
| Writeback cache and 100 µs | 7,939, 7,818 | 14,031, 12,881 | 3,378, 3,513 | 6,309, 6,126 |

Polling saves one of the two wake-ups. It gains MySQL 1.5 times, and burns a core that a trial may need. The writeback cache gains MySQL 2.3 to 4.6
times, and costs PostgreSQL a quarter, probably because each fsync now also sends the file's time as a request of its own.

## Decision

The volume uses the writeback cache and an fsync of 150 µs, and does not poll. File times have a granularity of 10 ms instead of 1 ms, so that most
fsyncs send none; that change was not measured alone. The five cases now have 0.91 to 1.16 times the loop devices' rate, in three
runs each with two trials at a time. [Disks](../docs/disks.md#throughput) has the figures.

## What the cache costs

- **A write that the kernel holds cannot fail or be torn.** A trial with `disk-full` or `torn_writes` therefore keeps the slow mode. Draining the
  cache after the flag would serve torn writes too, but needs a third state of the volume.
- **The kernel writes back after 30 s, and the volume's own 30 s would follow.** The agent calls `syncfs` once a second, which makes nothing durable.
- **SIGKILL does not end a wait for writeback.** An agent that died during a cut kept the volume's standard input open for good. A volume without power
  now exits when its agent does.
- **A shorter fsync is interrupted less often.** A test of that instant needs a `disk-delay`, as it did at 1 ms.

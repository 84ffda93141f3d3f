# Running a team's own server files

## Problem

Three of three public configuration files were refused, because each adapter had a short list of allowed names.

## Options

- **Include the file and append overrides.** Rejected without a trial: `loadmodule`, `user` and `plugin-load-add`
  accumulate, so no later line undoes them, and a server prints a line that it refuses, secret included.
- **A longer list of allowed names.** It would silently miss each new server version's settings.
- **Parse, drop by name and by value, write one file.** Chosen. The value rule catches paths under unknown names. MariaDB
  accepts abbreviated options, which would bypass any list of refused names, so its file turns that off first.

## Decisions

- Where the file is silent, the server's defaults apply. lossmeter's own would turn MySQL's 10 s fallback into none, and
  certify a cluster that the team does not run.
- `replication.*` is checked against the file, not derived from it: the coordinator plans trials without the file.
- The digest is stored in the server and read back. The controller may be on a machine with other files.
- A setting change is a lasting effect that ends before the read, so the verdict rules needed no change. PostgreSQL and
  Redis can store it on disk, so each start removes it.
- I first meant to withhold a wiped server's vote. No real failover tool has that knowledge, so only the restore uses it.

## What failed

- Ending a Redis file with an invalid line, to check the earlier ones without a start. Redis 8 takes an unknown name for
  a module's setting and refuses it only later. `port 0` makes it exit after that check.
- An emptied PostgreSQL exited as a standby in 2 of 2 rounds: `initdb` had recorded `max_connections` 100, above the 82 in use.
- The oracle took a snapshot's SIGSTOP for the fault, and reported 255 misplaced identities.
- The production files first lost 6 writes on PostgreSQL and 11 on MariaDB, which the oracle confirmed. Clients cancelled
  commits after 2 s. With `load.on_timeout: close`, both lost 0.

## Figures up to commit df14437

These were not measured again. Their commands are those of that commit.

### Checks

server-files-and-steps runs one file or step under the oracle,
and searches the output for the examples' secrets:

```sh
oracle/regressions/server-files-and-steps out postgresql production
oracle/regressions/server-files-and-steps out redis /etc/redis/redis.conf
```

Lost writes at 100 writes/s from 8 clients on one machine. The oracle counted the same in every cell. Packaged files ran
one round of `replica-lag`, and the other rows two rounds under semi-sync. An empty cell was not run.

| Case | MySQL | MariaDB | PostgreSQL | Redis | Valkey |
|---|--:|--:|--:|--:|--:|
| Packaged file, async | 152 | 192 | 192 | 194 | 196 |
| `production` | 0 | 0 | 0 | 0 | |
| `empty-disk-restart` | 0 | 0 | 0 | | |
| `empty-restart`: one round, async, Sentinel | | | | 421 | |
| `damaged-log-tail` | | 0 \* | 0 | 0 | |
| `snapshot` | 0 \* | | 0 \* | 0 | |
| `promote` | 24 | | 98 | 106 | |
| `repoint` | | 0 | 0 | 0 | |
| `purge-relay-log` | | 251 | | | |
| `change-setting` | 420 | | 266 | 0 | |

\* Inconclusive. MariaDB refused to start without the header of its binary log. With a snapshot of the primary just
before the fault, one round had too few acks: the stop counts against the load, so put a `wait` after it.

The packaged files are Debian's, except conda-forge's for Redis. The MySQL and Valkey builds have none, so they ran
Debian's `/etc/mysql/my.cnf` and `redis.conf`.

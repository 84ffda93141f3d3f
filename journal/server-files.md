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

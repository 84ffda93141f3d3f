# Observing replication

## Problem

`replication.*` was an input that the adapters enforced. A file that ran async on its own therefore ran semi-sync under
lossmeter and got `zero_loss`. The mode has to come from the servers, but much depends on it before any server of the trial
runs: the presets' timing, the default batching, Redis's `WAIT`, and the built-in manager's quorum.

## Options

| Option | Outcome |
|---|---|
| Leave `replication.*` open in the plan, and fill it in at set-up | Not built. Each consumer would need an "unknown" case, the manager and workers a second configuration step, and `--dry-run` could refuse nothing. |
| Inspect before planning, confirm at set-up | Chosen. The settings are read twice: as stated, to find the files, and again with the observed values. Nothing downstream changes. |

The inspection runs again on each server's agent at set-up, and must give the planned result. That catches machines with
different files, and replaces a summary that used to travel in an unused server variable.

`ReplicationSettings.requested` keeps the values that generate options. Without it, `rpl_semi_sync_slave_enabled=OFF` would
resolve to async, and the second pass would generate an async primary, which is not the user's server.

## A silent file and a stated mode

The design can be read as "a stated mode configures whatever a file does not mention". That repairs a misspelt key: the
released manual told users to restate their mode, and a file with `synchronous_mod: true` mentions nothing. So with files,
the vendor's defaults decide, and a stated value that disagrees is refused. `database.settings` still overrides a file.

## Redis

Redis cannot print a resolved configuration, and reading one has effects: it opens `logfile`, changes directory and loads
modules. lossmeter therefore expands includes itself, with the shell's glob, removes the isolated lines, and gives the rest
as written to a server without a TCP port, which answers `CONFIG GET *`.

The differential test failed at its first run: `save` lines accumulate, but only until an include ends, after which each one
replaces the others. Flattening gave `900 1 60 5` where the server had `60 5`. The expansion now follows that rule.

## Slow links

Valkey with `conditions.link_latency: 200ms` ended as `no_primary`. The first guess was the four round trips of a status;
with one, Valkey failed over (14.5 s of downtime), but MariaDB still did not. The cause was in the manager: a node counted as
reachable only for a third of the detection timeout after a reply, so slower probes made the manager believe that it was
itself cut off. That time now includes the usual duration of a probe. MariaDB then needed 23.2 s and PostgreSQL 25.2 s,
close to the 30 s deadline, so the default deadline also grows with the latency. One run each.

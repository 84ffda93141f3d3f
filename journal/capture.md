# A capture is rendered as server files

## Problem

A result about files was presented as one about production. Three cases gave a false `zero_loss` or `yes`:

- `synchronous_standby_names` named a log receiver that no file revealed, and the trial put a standby in its place.
- The files did not locate the data directory, so its persisted settings were missed.
- On an existing cluster, a role had `synchronous_commit = off` and lost writes, while the load's role lost none.

No rule on files can decide the first two: a safe and an unsafe cluster can have identical files. Earlier fixes guessed from names such as `barman`.

## Options

| Option | Result |
|---|---|
| Refuse files that leave a question open | Rejected: nearly every copied `postgresql.conf` does, and a `no` from such files is still useful |
| Store name-value pairs, with a second path through each adapter's set-up | Rejected without a trial: it would repeat the isolation rules and the refusals of three adapters |
| **Store lines in the server's own syntax, and give them to the existing path as one more file** | Chosen. The server's own program still validates them, and set-up still confirms them |
| Require a capture for every `yes` | Rejected: a team that has not deployed yet has no cluster. It states `persisted_settings` and `standby_names` instead |

Capturing is a separate service interface, so an adapter without it stays valid.

## Details that were not obvious

- **Defaults must be captured too.** If a file sets `sync_binlog=1` and the running server has been reset to a default, a capture of changed values alone would leave the file's value. Durability
  settings are therefore always included. On PostgreSQL the capture replaces the files, because it has everything that they set.
- **A merged `patroni.yml` cannot delete a key** that was removed from the dynamic configuration, so a captured tool replaces the user's file.
- **The account's own override hides the server's value** in `pg_settings`, and `pg_file_settings` needs more than `pg_monitor`. The command refuses such an account.
- **A receiver that is down has no sender.** An inactive slot counts as a peer that can confirm, if a wildcard or an unknown name could match it. A receiver without a slot that is down during the capture is missed.
- **An override is no setting of the server.** An earlier attempt added the rows of `pg_db_role_setting` to the observed settings. Another role's default then made a new variant, so that an unrepaired
  cluster's pooled `no` also got a `yes`. Overrides are a field of their own, outside the fingerprint.
- **A confirming outside peer is refused instead of modelled.** A trial could start a real receiver, but would then have to guess how far it runs ahead of the standbys.

## What is not reproduced

[Capture facts](capture-facts.md) later changed two of these decisions: a capture no longer replaces any file, and a value that may not survive a restart rules out a `yes`.

A value that was only set at run time survives a restart in the trial, but not in production. Modelling that needs two sets of values for each node, and the failover tool's own run-time changes
would have to be told from an operator's.

# Supported versions, and fixes that are valid in the user's file

**Problem.** The suite ran only the newest servers. Independent testers (models) found that MySQL 8.0.22 and 8.0.25 failed in set-up with
wrong advice, that a wipe did nothing on Redis 6.2, and that a suggested fix stopped a MySQL with `semisync_master.so` from starting.
Each came from a name that lossmeter assumed: of an option, a plug-in or a file.

**Decision.** Names come from the server. Options and reported settings use the spelling that the server prints, a semi-sync variable follows the
loaded plug-in generation, and a wipe names the one file that it keeps. Each adapter has a minimum version, and CI runs two rounds on the oldest
packaged one. No package has MariaDB 10.6, so its only known obstacle, `mariadb-install-db --extra-file`, is avoided on every version.

## PostgreSQL 14

The attempt's role is no superuser, and 14 can grant neither `ALTER SYSTEM` nor `CHECKPOINT`.

| Option | Result |
|---|---|
| Make the role a superuser on 14 | The attempt's token would run programs on the machine, and the load would use the reserved connections |
| Run `ALTER SYSTEM` in a `SECURITY DEFINER` function | The server refuses it inside any function |
| Let the agent edit `postgresql.auto.conf` | Role changes would bypass the links, so a partitioned node could still be fenced |
| A `SECURITY DEFINER` function that replaces that file for a fixed list of parameters (chosen) | Same route and durability. It does not validate a value, so an invalid `change-setting` has no effect instead of an error |

The first run then had no streaming standby: libpq 14 ignores `HOME`, so it did not find the service file. The server now gets `PGSERVICEFILE`.

## Fixes

A fix was printed as `name=value`, which `redis.conf` and `patroni.yml` do not accept, and `postgresql.conf` not for `ANY 1 (*)`. Each adapter now formats
the line. A MySQL without the plug-ins records the missing libraries, and its fix loads them. `SuggestedFixTest` appends each fix to the file and lets the server resolve it.

`lower_case_table_names = 0` was refused because options were resolved with a data directory that did not exist, which the server takes for a
case-insensitive one. They are now resolved in an empty temporary directory.

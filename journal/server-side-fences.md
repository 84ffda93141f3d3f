# Fences that hold for any client

## Problem

The built-in manager's fences relied on the probes' cooperation. On MySQL and MariaDB they read a private flag, and on PostgreSQL they never overrode a default. Safe applications
lost hundreds of writes, on [MySQL](bugs/demotion-acknowledges-application.md) and on [PostgreSQL](bugs/postgresql-fence-ignores-application.md). A fence must stop every client of the account,
including one whose login is in progress, and must not make the server safer before the fence. The rejected options were reasoned about, and not run.

## MySQL and MariaDB

Commits that wait for a replica block `read_only`, so semi-sync has to be [disabled first](mysql-demotion.md). No client may write between the two.

| Option | Result |
|---|---|
| Lock the account | Used on MariaDB, which lists a login under its account before it reads the lock, so the kill that follows finds any login that escaped. The lock is durable, so the init script removes it |
| The same on MySQL | MySQL reads the lock first. `ALTER USER` also commits to InnoDB's data dictionary, and could thereby sync writes that the user's settings leave unsynced |
| `offline_mode` | Used on MySQL. It is checked at the end of a login, writes nothing, and ends with the process |
| A pending `SET GLOBAL read_only` in a second session | It would hold back new writes, but also the demotion's own updates of the control table |

## PostgreSQL

| Option | Result |
|---|---|
| A second role for the load, and a `pg_hba.conf` rule | The fence lasts until the restore, and libpq does not try its next host after a refused login. An application with several hosts would never reach the new primary. A login in progress keeps the old rules |
| `ALTER ROLE ... NOLOGIN` | The same problem with libpq. It also writes WAL, which changes the election and reaches the standbys |
| `synchronous_standby_names` that no standby has | It misses a session with `synchronous_commit=local`. Other clients hang, and a cancel turns their wait into an ack |
| Restart the server as a standby | The manager has only SQL. A crash would lose WAL that a switchover keeps |
| A statement trigger on each table, conditional on a parameter | Used. A session applies a reload before its next statement, so a login in progress is covered. The client gets a standby's error, and moves on |

An event trigger adds the trigger to each new table, and refuses DDL on a fenced server. Both exist only in a trial with an application. Large objects and sequences have no triggers,
but a write that `read` returns is a row of a table.

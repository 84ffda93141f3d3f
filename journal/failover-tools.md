# Running the user's failover tool

## The problem

With repmgr and HAProxy, a team could only attach lossmeter to a running cluster. That gave one round per trial, one trial at a time, and
only the faults for which the team wrote hooks. The main job ran only under lossmeter's own manager, which nobody has in production.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where does a node's daemon run? | As a process of its own in the node's namespace; in the server's process tree | In the tree. Every selector, signal and power cut already addresses a tree. A separate process would have survived its machine's power cut, which makes the tool safer than it is |
| What supervises it there? | A JVM; a PID namespace as for Patroni; a shell script | The script. A JVM costs memory on every node and needs jars that the servers' user may not be able to read. In a PID namespace, the restore's `pg_ctl` would see other PIDs |
| How does the topology know of a router or monitor? | The user states it twice; always start both; observe the entry | Observe it, as the servers' sizes are. The settings then record the digest and two flags, and no command line |
| Who repairs a node between rounds? | The tool's `rejoin` alone; lossmeter's restore and then `rejoin` | The second. The restore checks a node for damage before it changes anything, and MySQL's tools have no command that repairs a diverged node. It follows the round's read, so it cannot make the tool safer |
| May the tool stop its server? | Any exit with code 0; only through `lossmeter-server` | Only through the script. An outside SIGTERM also gives code 0, and must stay an unplanned event |
| Is a daemon's exit an event? | Always; never; unless its code is 0 | Unless it is 0. A manager like MHA's exits after each failover by design, but a crashed daemon gives a deposed primary time to return with its writes |
| Which account does a PostgreSQL tool get? | The attempt's role; a superuser | A superuser, because repmgr creates an extension. A superuser can run programs, so `pg_hba.conf` admits it only from the nodes' and the monitor's namespaces, and a router never gets it |

## What failed

- Debian's MHA 0.58 dies in `parse_mysql_major_version("8.0.22")` with "Redundant argument in sprintf". It detects GTIDs by `@@gtid_mode`, which MariaDB
  lacks, and without them it runs its node programs through SSH. The recipe is therefore a script that takes the same steps.
- The first repmgr recipe ran `psql` for each health check and each fence check. The two routers alone then took 22 CPU seconds in 109 s of load, on a
  busy machine. One watchdog with one session per node replaced both.
- A fence through SQL was dropped before it ran: disabling semi-sync acknowledges the waiting commits of every session that is still connected. The script kills the server, as MHA's
  `shutdown_script` does.
- Identifying the node behind a router only by its start time, as behind an endpoint, would leave the oracle's tap without the server's address. A connection now asks for
  the address first, and then follows a pooler's moves by identity.
- The checker took every termless manager but `external` for one that reports its elections. Under `command`, silence would then have excluded a second election, and
  lowered the upper bound from 23 to 3 in `TermlessReelectionTest`.

# Several versions in one trial

## Problem

Every team runs mixed versions during an upgrade, and fails over from the old version to the new one on purpose. A trial had one version.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What upgrades a node? | A new action, with state on the agent; every restart | Every restart, as after a package upgrade. The incarnation number is the only state, and the steps are those of `rolling-restart` |
| Several rounds | Rebuild the nodes with the old version; refuse | Refused. A downgrade needs a logical copy, and a second round without one would count a plain restart as an upgrade |
| The check for changed servers | Compare the common settings; exempt an upgraded node | Exempt it, because a changed default is part of what the trial tests |
| Pooling | By the binaries' name; by version | Each node records `upgrade_version` under every fault of the profile, so another target version does not pool |

## Runs

One trial each, under semi-sync at 100 or 200 writes/s.

| Versions | Fault | Result |
|---|---|---|
| Redis 6.2 to 8.8 | `rolling-upgrade` | `zero_loss` |
| PostgreSQL 15.8 to 15.20 under Patroni | `rolling-upgrade` | `zero_loss` |
| MySQL 8.0.33 to 8.4.2 | `rolling-upgrade` | `zero_loss` |
| Redis 6.2 with two replicas of 8.8 | `kill-9` | `zero_loss` |
| MySQL 8.0.22 with replicas of 8.4.2 and 9.6 | `kill-9` | Set-up failed after 3 minutes, because 9.6 fell back to async replication. That pair is now refused at once |

In the MySQL upgrade, only the primary returned a final description, although all three nodes ran 8.4.2. The descriptions have their own connection pool, which no poll refreshes, so the first one after any restart of a MySQL or MariaDB node failed, and that check missed a changed setting. It is now tried twice.

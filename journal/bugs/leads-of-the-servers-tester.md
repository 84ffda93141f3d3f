# Leads on real servers that changed no code

**Found by:** an independent tester (a model) of the servers, and by readings of the manual's caveats and of the vendors' sources. A developer (a model) examined them.

Those that led further have their own files: [a cut of several machines](multi-machine-cut-misses-fsync.md), [stale origins](stale-origin-reelection.md), [a partial stall](probe-misses-partial-stall.md),
[the throttle's gap](throttle-gap-single-connection.md), [the cause under repmgr](unfenced-primary-beside-stale-candidate.md) and [a slow restart](slow-start-hides-resumed-primary.md#a-slow-power-cut).

## Run

| Lead | Result |
|---|---|
| MariaDB's `disk-full` gives `damaged_node` | It did in 3 of 4 rounds, and the finding is true. Without lossmeter, a `KILL` of a commit that waited for space in the binary log of 10.11 rolled the row back. The log later held that statement, its GTID was counted, and `SHOW BINLOG EVENTS` failed |
| `site-cut-keeps-store-files` | Refuted. Under `strace`, the Sentinels of Redis 6.2 and 8.8 and Valkey 9.1 synced before and after renaming their file, and then answered a request for a vote. etcd synced its log before it answered a write. Neither has promised anything in unsynced bytes |
| The volume ages each write, and Linux each file | No false loss. After 45 s at 50 writes a second, a cut of Redis with `appendfsync no` lost 1,522 writes, or 30.4 s. Linux can keep a file dirty for 35 s. With its rule, a fault at a fixed time could follow a writeback in every round, and hide the loss |
| Redis 6.2 loses a `CONFIG REWRITE` in a power cut | It can: `strace` shows no sync after the rename. The built-in manager may then find an older term on a node, but it ranks candidates by the term in their data. Five rounds cut the replicas or all nodes right at a promotion, under `appendfsync always`, and lost nothing. Two were inconclusive, with an unread primary and with the former primary re-elected. Whether a cut undid a rename was not recorded |
| `remote-acl-file-unchecked` | A capture shows whether each replica follows. With files alone, an unread rule that denies all replicas also blocks every commit under the settings that can get a `yes`. One round of PostgreSQL that refused one standby's connections until the primary's kill lost nothing. A standby that is denied for good, together with a second fault, was not run |
| `upgrade-settings-not-compared` | One `rolling-upgrade` from Redis 6.2 to 8.8 was `zero_loss`, and its report named both versions. A new version's defaults are part of the upgrade under test, and comparing them would make an ordinary upgrade inconclusive. No upgrade with an unsafe new default was at hand |

## Only reasoned

| Lead | Assessment |
|---|---|
| `patroni-failback-low-count` | The true loss was within the bounds, and the count was not called exact. See [ack-origins.md](../ack-origins.md#cost) |
| `clock-sync-required` | It makes a round inconclusive, never clean. Round trips cannot prove a skew below their own length, so distant machines need synchronized clocks, as the manual says |
| A capture ignores the number of Sentinels | The answer names `failover.manager`, which is one or three Sentinels. Five cannot be run, so withholding a `yes` would leave no remedy |
| A split vote outlasts the deadline | lossmeter's own `failover-timeout` allows two repeats. With the user's, the outage is production's too |

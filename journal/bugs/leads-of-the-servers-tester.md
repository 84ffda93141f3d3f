# Leads on real servers that changed no code

**Found by:** an independent tester (a model) of the servers, and by readings of the manual's caveats and of the vendors' sources. A developer (a model) examined them.

## Run

| Lead | Result |
|---|---|
| MariaDB's `disk-full` gives `damaged_node` | It did in 3 of 4 rounds, and the finding is true. Without lossmeter, a `KILL` of a commit that waited for space in the binary log of 10.11 rolled the row back. The log later held that statement, its GTID was counted, and `SHOW BINLOG EVENTS` failed |
| `multi-machine-cut-misses-fsync` | Confirmed, and still open. On three agents at 10 writes a second, `remote_write` lost a write in only 1 of 5 rounds of `cluster-power-cut`. The counts are true, but the fault is weaker than on one machine. A delay of the fsyncs beyond the cut's lead of 200 ms is the fix to try |

## Only reasoned

| Lead | Assessment |
|---|---|
| `patroni-failback-low-count` | The true loss was within the bounds, and the count was not called exact. See [ack-origins.md](../ack-origins.md#cost) |
| `clock-sync-required` | It makes a round inconclusive, never clean. Round trips cannot prove a skew below their own length, so distant machines need synchronized clocks, as the manual says |
| `slow-restart-under-two-seconds` | The verdict is true for the failover that happened, and a start within 2 s also occurs in production |
| `upgrade-settings-not-compared` | A new version's defaults are part of the upgrade under test, and its version is recorded. Comparing them would make an ordinary upgrade inconclusive |
| `site-cut-keeps-store-files` | etcd syncs its log before it answers, and a Sentinel its file before it votes, so neither has promised anything in unsynced bytes |
| `remote-acl-file-unchecked` | A capture shows whether each replica follows. With files alone, an unread rule that denies all replicas also blocks every commit under the settings that can get a `yes`. One that denies only some was not examined |
| A capture ignores the number of Sentinels | The answer names `failover.manager`, which is one or three Sentinels. Five cannot be run, so withholding a `yes` would leave no remedy |
| A split vote outlasts the deadline | lossmeter's own `failover-timeout` allows two repeats. With the user's, the outage is production's too |
| The volume ages each write, and Linux each file | The volume always loses the last 30 s, which is near Linux's worst case. With Linux's rule, a fault at a fixed time could follow a writeback in every round, and hide the loss |

## Open

| Lead | What a fix needs |
|---|---|
| `probe-misses-partial-stall` | The server's waiting sessions must be matched with the worker's connections. No step of lossmeter stalls only some of them |
| `stale-origin-reelection` | A query with each write, which was [rejected](../ack-origins.md#stale-origins) |
| `throttle-gap-single-connection` | A second session, which a server at its limit does not have. The rules on load bound that gap to 2 s |
| Under repmgr, a cause omitted that the former primary went on acknowledging | Not examined. No count depends on it |

# Log retention and state transfer

## Problem

Disk limited how many trials fit on a machine: a full trial used 17.8 GB and reserved 21.1, of which the three logs were nearly half.
[Disk use](disk-use.md) had rejected a purge for two reasons. An empty node was rebuilt from the log, and the final read compared the
whole log with the state.

## How much to keep

| Option | Decision |
|---|---|
| Purge what a round has read | Rejected. The system under test must know nothing of the reads |
| A constant size, such as 128 MiB | Rejected. With 16 KB payloads that is seconds of load, so ordinary lag would need transfers and rounds would miss their log |
| A size that is fixed at the start from the load: two minutes and four rounds | Built. It is 130 MB for a night's trial, and trials with up to four rounds behave as before |

A read of a log that is being purged would fail halfway, and its rows cannot be taken back from the sinks. Delaying the deletion by a
flush only makes that rarer. An open `SNAPSHOT` connection therefore pins its start, as a MySQL dump thread keeps its binary log.

## Rebuilding a node

| Option | Decision |
|---|---|
| Replace the whole state, as Redis does | Rejected. The replica would discard confirmed writes before it had their new copy, and 3 GB would move for a small gap |
| Send rows, and let the replica encode them | Rejected. It costs the CPU of a replay, 52 core-seconds for 200 million rows |
| Send the missing segments' bytes | Built. The same log gives the same segments on every node, which the cursors' checksums already rely on |

Each segment is durable, with its checkpoint, before the replica's log is restarted behind it. A power cut at any step leaves the
replica with at least what it had confirmed.

## What the simulation found

`DatabaseSimulationTest` now also runs with a retention of 0 and of 1,000 bytes, under corrupt files and old disks.

- **A replica purged records that were not committed.** It applies what it has synced, so an uncommitted tail reached its state and left
  its log. The next primary lacked that tail, the rollback could not replay the log, and the node had to give up its vote. With one
  corrupt disk beside it, no election succeeded again. A node now purges only below an offset that the primary has committed in its own
  epoch. The fallback remains for unsafe settings, where committed records can be undone.
- **A corrupt byte survived in the oldest kept file.** A segment whose log is partly purged is verified only in the state, but its
  remaining log could still be sent. The usable log now begins at the first segment boundary after the purge.
- Its links duplicate and drop messages, so chunks carry their segment and index.

After these fixes, 3,000 seeds passed at each retention, with 75,054 and 56,125 transferred segments.

## Checking every row against a log

The rounds' reads already stored their log rows, so the rows that no log showed are the final state minus all of them. Such a row is
either an anomaly or was purged unread, and the sets alone cannot tell which. Inferring a purge boundary from sequence numbers fails,
because a reconnect can reorder a client's writes. A MySQL read from a cursor may also return a partial log without saying so.

The adapter therefore states it: `LogCoverage.EXPIRED` promises that every accepted cursor had its whole log. A row that such a read had
to return is `state_only`, and any other is counted in `log_unchecked`. The first and the last round have no cursor, and
[were added later](bugs/read-does-not-state-its-log.md).

## Gain

The dry run reserves 12.0 GB for a full trial instead of 21.1, and 505 GB for the night instead of 886. The rest is the state, at about
17 bytes per row and node, of which 12 are the payload and its checksum. Storing each row's rank among its segment's identities would
take 19 bits instead of 34; [that came next](state-size.md).

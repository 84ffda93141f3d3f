# Sending the load as an application does

## The problem

A SQL connection sent its whole queue as one INSERT. One commit held 1,927 writes, so 15,000 writes/s were 1,430 commits/s
where `mysqlslap` reached 4,800. Nothing could verify a certificate, pass a team's proxy, run a transaction or retry.

## One write per commit

We expected the worker's single socket thread to limit the rate, since each statement crosses it twice. That guess was wrong.
On 32 idle cores, with 400 connections (`benchmarks/commit_rate.py`):

| Socket threads for each worker | Commit | Ratio to `pgbench` | Ratio to `mysqlslap` |
|---|---|---|---|
| 1 | cfcb24c | 0.99 | not run |
| Up to 4 | ecf9e1c | 0.94, 0.98; 1.04 with TLS | 1.06, 1.06; 1.20 with TLS |

The servers are the limit, so 8e90ae8 removed the extra threads. With only 2 connections on a busy machine the ratios were
0.64 and 0.79, probably because of the two thread switches in each round trip.

The default `load.client_skew` of 0.8 gives one of 400 clients 8% of the load. One commit at a time would cap the whole load
at about 12 commits per commit latency, so the default skew is 0 without batching. This was calculated, not measured.

`load.rate: auto` chose 117 and 234 writes/s for MySQL and MariaDB on a busy machine, and we suspected the machine. An idle
one gave 234 for both. Offered 1,400/s, they acknowledged 308 and 218: `sync_relay_log=1` syncs each event of each
transaction. With `ack_point: receive` the search chose 469 although the acks kept up at higher rates, which points to its
condition on the replicas' apply rate. We left the search unchanged.

## TLS

- **Certificates.** Deriving a key from the attempt's token would need no distribution, but Java 17 cannot build a certificate
  without another library. The coordinator runs `keytool` once, and the plan carries the result beside the token.
- **Verification.** Drivers often dial a loopback relay, so their own host name check would test the wrong name. One class
  starts TLS for all drivers and checks the planned host.
- **Closing.** Netty's `SslHandler` closes its engine and waits to flush `close_notify` before the socket is drained. We
  close the socket first. `ClientTlsTest` covers TLS 1.2 and 1.3.
- **A bug that the oracle found.** Any `SSLException` makes a write uncovered. `SSLSocket` calls `shutdownInput` at the end
  of the stream, which our socket lacked, so ordinary disconnects widened the bounds: 48 and 16 writes in two trials. After
  the fix both had 0.

## Transfers

A recording holds identities and no payloads, so the transfer is a function of the identity, and `state.csv` determines every
balance. Checking each round would need the balances and all probes from one snapshot under load, which the incremental read
cannot give. A restore makes every node equal to the primary, so a tear persists, and the final read finds it. The price is
that it cannot be assigned to a round. The final read uses several connections; equal transfer counts before and after it
replace a shared snapshot.

A restored MySQL node skips GTIDs, so its accounts must be copied. A copy beside a running applier could overwrite a newer
row. The applier is therefore stopped during the copy, and its row events then converge to the primary's table.

## Retries

Retries are in the worker, not the adapter, because the worker owns timeouts and reconnects and must record outcomes in order.
On PostgreSQL a retry blocks while the first attempt waits for a standby, so a timeout alone does not produce the duplicate
key. A restart of the primary does: `examples/retries.yaml` lost 7 and 8 writes in two runs with 8 clients.

The oracle first reported a false `zero_loss` for one write in a MySQL trial with retries. Its tap showed no reply from the
old primary and an ack from the new one, which held the row. The oracle had assumed that a write sent before a promotion must
be in the new primary's first dump. It now dates a write by its last attempt.

## Fixed rates on MySQL

With one write per commit, MySQL's replicas under `sync_relay_log=1` confirmed about 300 of the 1,000 writes/s that
released settings files ask for, so those trials could only end as `loss` or `insufficient_acks`. Pinning batches in the
tests hid that from everything but the users' own files. Plain appends at a fixed rate above 200/s therefore keep
batches by default on that configuration. The recorded settings and the report's "Tested" line name them.

## Figures up to commit df14437

These were not measured again. Their commands are those of that commit.

### Commit rate

Commits per second with 400 connections and the same single-row `INSERT`, on one semi-sync cluster. Cells are the median and
range of three runs of `benchmarks/commit_rate.py DATABASE --pairs 1`, without TLS, on a 32-vCPU AMD EPYC virtual machine
whose host was busy. `mysqlslap`'s time includes its connects.

| Server | Reference | Its rate | lossmeter | Ratio |
|---|---|--:|--:|--:|
| PostgreSQL | `pgbench` | 16,257 (14,209–18,416) | 15,113 (14,846–22,484) | 1.06 (0.81–1.38) |
| MySQL, `ack_point: receive` | `mysqlslap` | 8,599 (6,576–10,300) | 7,820 (7,262–10,780) | 1.05 (0.91–1.10) |

`load.rate: auto` chooses far less on MySQL and MariaDB, because their replicas set the limit.
An idle 32-core machine gave these writes/s (`benchmarks/checks/auto-rate out/auto 1400 --set database.type=...`):

| `replication.ack_point` | Figure | MySQL 9.6 | MariaDB 10.11 |
|---|---|--:|--:|
| `fsync`, which syncs the relay log after each event | `auto` | 234 | 234 |
| | Acknowledged of 1,400 offered | 308 | 218 |
| `receive` | `auto` | 469 | 469 |

The search can end slightly above a cluster's capacity, as for MariaDB here. If trials report `insufficient_acks`, state a
lower `load.rate`.

### Retries

A duplicate key shows only that the primary has the row, and waits for no replica. In
examples/retries.yaml, PostgreSQL 18.6 with `synchronous_commit=on` lost 8 of 3,868
acknowledged writes that way. The oracle found the same 8:

```sh
oracle/run trial --file examples/retries.yaml --set database.tls=true --output out/retries
```

`benchmarks/checks/auto-rate` was removed; run it from commit 5596a565. Its nearest successor is `RateSearchTest`.

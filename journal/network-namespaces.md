# Kernel network faults without root

Patroni and Sentinels learn addresses from each other, so no link proxy sees their traffic. A namespace per node fixes
that, but hides the servers from the agent, the controller, the workers and the oracle.

| How the harness reaches the nodes | Outcome |
|---|---|
| A veth pair to the machine's network | Needs root |
| Run the harness inside | Not built: workers must reach ledger nodes on other machines, and the tap outside |
| Pass sockets out with `SCM_RIGHTS` | Not built: drivers and `pg_basebackup` open their own |
| A relay through Unix sockets, on the same loopback address inside and outside | Chosen. `route_localnet` makes 127.1.0.0/24 routable inside. No adapter and no oracle code changed |

The price is two user-space hops per client write, which was not measured, and that clients' link faults stay emulated.

The first version ran `nft` once per change. It took 36 ms, against 1.3 ms through a running `nft --interactive`, and the
workers got their rules only afterwards. That delay counts as loss: a full partition at 1,000 writes/s lost 104 writes,
and 0 to 20 afterwards.

The kernel keeps sending a dead process's socket buffer after a heal, which would save writes that a power cut loses.
The filter therefore drops those connections' segments, except resets.

Shortening TCP's backoff with `tcp_rto_max_ms` was rejected. The old primary would step down sooner than on a real
network, and that delay is up to a fifth of the loss in the last section.

## Figures up to commit df14437

These were not measured again. Their commands are those of that commit.

### Side by side

`benchmarks/checks/compare-networks DIRECTORY` runs the built-in database at 1,000 writes/s under the
oracle. These are the median and range of the lost writes for three seeds under async replication, as an
unprivileged user on a busy 32-vCPU machine. Under semi-sync, all three presets gave `zero_loss` on
both. The oracle agreed with all 24 trials.

| Preset | `proxy` | `namespace` |
|---|---|---|
| `one-way-partition` | 4,201 (4,000 to 4,274) | 5,105 (5,075 to 5,175) |
| `split-brain` | 5,969 (5,963 to 6,036) | 6,435 (6,073 to 6,449) |
| `full-partition` | 31 (24 to 70) | 20 (0 to 20) |

- **A heal takes effect later.** The proxy releases its bytes at once, while dropped packets wait for
  TCP's next retransmission. The old primary stepped down 0.1 to 0.2 s after the heal with the proxy,
  and 0.2 to 1.1 s after it with namespaces. It acknowledges writes until then.
- **A full partition** loses only what was in flight at the cut, unless its clients' held writes reach
  the old primary before it steps down. The later heal makes that more likely: a separate run with
  namespaces lost 4,263.
- **A one-way cut stalls both directions,** because it also drops TCP's acknowledgements.

`benchmarks/checks/compare-networks` was removed; run it from commit 5596a565. Its nearest successor is `NamespaceTrialTest`.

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
network, and that delay is up to a fifth of the loss in docs/network.md.

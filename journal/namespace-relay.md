# Delays and packet loss between namespaces

## Problem

Patroni and three Sentinels run in [network namespaces](network-namespaces.md), where the kernel could only drop packets. `replica-lag`, `apply-lag`
and every varied lag were refused there. A crash on healthy links rarely loses anything, so those stacks could not run `faults: all`, and their
async controls could not prove most faults.

## Options

The prototypes ran as an unprivileged user on Linux 7.3.

| Option | Outcome |
|---|---|
| `tc netem` | Missing from that kernel, and from many small virtual machines' |
| Delay packets in a TUN device or NFQUEUE | Worked, at 140 to 210 µs of CPU per packet. A sudden delay of 2 s throttled a stream of 1.5 MB/s to 1 to 13% of its rate, which is another fault than lag |
| Give each node aliases of its peers | The router could not reach the real server |
| `redirect` to a relay | Servers saw the router's address, and a closed port accepted connections |
| `tproxy` to a relay | Kept addresses and ports, but a closed port still accepted. A failover tool treats that differently from a refusal |
| `tproxy` only for a SYN that the node returns if it has a listener | Chosen. A round trip gained 0.1 ms, and a delay of 2 s gave 2.00 s of lag at full throughput |

The relay runs in the gateway's JVM, which was already in the router's namespace, and reuses the proxies' link queues. It carries connections only in trials
with a delay, limit or latency. The others keep the kernel's path, and need no further kernel module.

## Partitions and deaths

The packet filter still applies stalls, on both halves of a relayed connection, so TCP's backoff and keepalives behave as without the relay. The prototype also
stalled the relay, because a dead sender's delayed bytes otherwise moved into the relay's socket and arrived after the heal. That leaves the bytes which move
between a power cut's packet drop and the stall. The relay instead aborts a dead node's connections to every host that is cut off, and the router answers later
packets with a reset, as a rebooted machine would. A power cut remains one change of the filter, which also drops what the relay sends in that node's name.
On overloaded cores the filter confirmed that change up to 164 ms after the flag, and SIGSTOP does not stop bytes that the relay holds. The relay therefore reads the flag too.

A heal started `ss` for each host and `nft` for each rule's counters. On the same cores that took up to 3.3 s, and the rounds were `fault_interrupted`. It now reads
`/proc` and asks the running `nft`.

## Packet loss

Between namespaces the kernel drops the packets. A proxy cannot, and refusing `link-loss` there would have left out the clients' links and the built-in database. It
holds a chunk for TCP's backoff instead: 200 ms, doubling with each further loss. At 20% each way, that gives a mean of 133 ms per round trip, and synchronous PostgreSQL
made 7 to 8 commits/s under real drops. One draw per chunk would block a busy stream for seconds at a time, so the bytes behind a lost chunk share its retransmission.

Loss on the clients' links first counted as a planned delay of a packet's 99th percentile, which raised the limit on an idle primary to 102 s at 50% and to 14 minutes at 90%.
Async Redis with 100 ms of replication lag was then `zero_loss`, because 90% loss had stopped its clients before the kill. Connections lose their packets independently,
so one connection's tail does not explain the silence of all. Loss now raises no limit.

## Which variations the rounds draw

Lags need links that carry replication also after a failover, so they are drawn with the built-in manager or in namespaces. Patroni promotes no standby that had lost its connection, and a
preset that could draw a reset would have to accept recoveries. Its rounds therefore draw only stalls of up to 1.2 s.

A Redis replica has no applier. `CLIENT PAUSE` could imitate one, but it would also block the commands with which Sentinel and the built-in manager probe and promote that replica (by reading, not
measured). Its `apply-lag` delays that replica's link further than the others instead.

# Refuted: the proxy's `full-partition` loses more than a real partition can

**Suspected by** a reading of the journal (by a model): two real partitions had lost 51 and 0 writes, and the preset over 16,000.

Async trials of the built-in database ran eight rounds each, at 500 writes/s with `load.timeout: 30s`. For the real partition, the
whole trial ran in a network namespace, where a hook dropped the packets of the primary's port with nftables.

| Real partition (s) | 3.0 | 3.15 | 3.25 | 4.5 | 5.5 | 6.3 | 6.5 | 6.6 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Lost | 290 | 27 | 2,098 | 7 | 9 | 3,640 | 3,304 | 3,591 |

A `link-stall` that ended up to 1.5 s after the promotion lost 1,597 to 2,209 writes in seven rounds and 47 in one. With
`conditions.network: namespace` it lost 2,047 to 2,767, because the clients' links are emulated there too.

So a real partition also loses all the requests that it held, in four of eight rounds. Those ended near a retransmission of TCP's
backoff, at about 3.3 and 6.6 s; otherwise the demotion presumably arrives first. The preset nearly always takes the worse case, and its
count is true. Emulating the backoff was rejected: it would make rounds clean by the chance of their length, and so weaken a "yes".

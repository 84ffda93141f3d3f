# Link steps under Patroni were missed because of idle links

**Found in** campaigns under Patroni (by a model).

| Cause of `fault_missed` | Fix |
|---|---|
| A step that targets etcd needed traffic on each member, but a node talks to one | One member stands for all as a target, as it did as a peer. Links within the store still count one by one |
| Between namespaces, a connection counted only if a packet was dropped. Patroni's to etcd is idle between two loops | A connection that is established at the rule's end counts too. The target still needs affected traffic on some link |

**Cost.** A heal between namespaces first lists the nodes' sockets.

**Tests.** `LinkRulesTest.storeMembersAsTargetsNeedOneConnectionOfEachPeer` and `PacketFilterTest`.

An independent tester (a model) saw `flapping-link` under three Sentinels miss a step in 5 of 6 rounds, before these fixes and
those of [varied-presets-under-patroni.md](varied-presets-under-patroni.md). With them, none of five rounds did.

# Open: the loss of an unread primary is a range

**Seen in** [the oracle's full-size run](../oracle-at-full-size.md) and in two controls of [the wide night](../wide-night.md). A developer (a model) tried to remove it.

**Symptom.** B replaces A without A's last acks, acknowledges some writes, and fails before it is read. A returns, so those acks are present again. The round reports `unread_primary`, and they are only in its upper bound.

**Cause.** A read starts once every write before its marker has an outcome. A client that still waits for A holds that up for `load.timeout`. The scan then takes time too.

## The bounds hold

The oracle checked 32 such rounds on the built-in database: async, 400 writes/s, 8 clients on two workers, and `load.timeout: 4s`. The steps are those of the test below, with 600 ms from B's first ack to its kill.
All 32 had `unread_primary`. The oracle dumped every B, and found no violation and no misclassified write.

| Lower bound | The oracle's loss | Upper bound |
|--:|--:|--:|
| 5,054 | 16,814 | 17,842 |

## The attempt: read B without waiting

A second read began at B's promotion, beside the ordinary one, and did not wait for outcomes. It may lack B's own writes in flight, so it was kept only if the log positions showed that the settled primary had none of B's records.

| Case | Exact rounds |
|---|---|
| The steps above, on real processes | 6 of 6, and the oracle found no violation |
| B is killed at its first ack | 0 of 6 |
| B lives for 300 ms after its first ack, at 30,000 writes/s on two cores | 0 of 4 |
| The night's async faults in the simulation | 15 of 480 rounds were still unverified |
| The steps above, in the simulation | **A false loss in 4 of 4 seeds** (`FINDINGS_LIST_ONLY_TRUE_LOSS`) |

The falsely lost writes that were examined were the held worker's. A had stored them, and their acks reached the client only when the links healed, after B's death. B lacked them, but no client had seen an ack while B served, so they are not lost.
The ledger has no times of acks, and cannot tell them from the others. The wait for outcomes is what rules that out. The oracle follows lossmeter's reads, so it did not object.
The change was not kept.

## Options that were not built

| Option | Obstacle |
|---|---|
| Read B's disk before the restore | It has the same false loss. A B that survives has also discarded its tail by then, and a power cut or a wipe changes the disk |
| Take the rows between B's and A's log positions from A's log | The same false loss, and only the built-in database has positions |
| Put the marker at each client's last write that has an outcome | It needs no wait, and has no such false loss. But the rules assume that a marker follows all writes to an ended predecessor, so they would leave uncovered ones out of the upper bound. It needs a new kind of marker in the rules, the SQL recount and the oracle. The late acks would still be a range |

No read can precede a kill at the first ack, and delaying that kill would remove the variant. The last option would only narrow the other cases.

**Test.** `PrimaryScenarioTest.successorThatDiesBeforeTheOutcomesOfEarlierWritesHasAnExactLoss` is expected to fail. It also checks that the true loss is within the bounds.

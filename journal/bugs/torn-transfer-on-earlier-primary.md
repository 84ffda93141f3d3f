# A torn transfer on an earlier MySQL primary went unseen

**Found by** a reading of the journal (by a model).

**Symptom.** An account that differed from its transfers on any primary but the last gave `zero_loss`.

**Cause.** Only the final read compared accounts, and the restore recomputed those of a rewound node without looking at them.

**Fix.** Each restore compares the primary's accounts with its transfers in one snapshot. A difference ends the rounds, so the
final read records it. On a replica that needs no rewind, a difference is `damaged_node`. A diverged replica is exempt: logged
rows of its new primary overwrite the effects of the transfers that only it has.

**Cost.** With transfers, each restore scans every node's table.

**Test.** `TornTransferTest`.

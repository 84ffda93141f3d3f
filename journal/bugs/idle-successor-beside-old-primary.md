# A fault could hit an idle successor while the old primary was writable

**Found by** a review of the code (a model), and reproduced on the built-in database.

**Symptom.** A partition left all clients waiting on the old primary, with `load.timeout: 30s`. Its successor was killed 2 s after its promotion,
without having received a write. The verdict was `zero_loss`.

**Cause.** With two writable nodes, the watch followed only the old primary, and judged no new step.

**Fix.** `SuccessorLoadWatch` follows the elected node's own acks and waiting commits. A step on it needs one of them within 500 ms, if it is the step
`fault` or the node has acknowledged a write. The trial is now `insufficient_acks`. With `load.timeout: 500ms` the clients move, and it is `zero_loss`.

**Cost.** One more query per sample without an ack of the successor, while two nodes are writable. Rejections are not counted by node, so they are no evidence here.

**Test.** Two cases of `IdlePrimaryTest.waitOnTheOldPrimaryIsNoLoadOnItsSuccessor` failed without the fix.

## A fault on both primaries

**Found by** an independent tester (a model) of that fix. The clients had moved to the successor, and a proxy held their requests for 3.5 s before a
power cut of all nodes. The verdict was `zero_loss`; with load, 173 writes were lost.

**Fix.** A step that also targets the old primary, and the step `fault` whatever its targets, need load on one of the primaries. The trial is now `insufficient_acks`.
A first version still gave `zero_loss`, because abandoned commits went on waiting on the old primary. They no longer count after the successor's first ack.

**Test.** `IdlePrimaryTest.faultOnTwoPrimariesNeedsLoadOnEither`. Its cases without a waiting commit or load failed without the fix.

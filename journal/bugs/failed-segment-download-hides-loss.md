# A failed download of a segment counted as "no segment"

**Found by:** a review of the code (by a model), and reproduced by an independent tester (a model) of the fleet.

**Symptom.** Round 2 lost writes, and its segment was on the agent. The coordinator's downloads failed with `EIO` while the attempt ended. The
invalid recording had only round 1, the agent's copy was deleted, and the rerun sealed the campaign with "yes".

**Cause.** A failed listing returned an empty list, and a failed download returned `false`, which the last collection ignored.

**Fix.** Those calls throw a checked exception, and the collection returns what each agent has delivered. Unless that is
[complete](../failed-calls.md), the attempt is marked: its trial is pending, its files stay, and the coordinator tries again every 5 s.

**Same mistake elsewhere.** The poll before the collection, the events, a recording that could not be fetched, the listing at `--resume` without an
inventory, and the inspection of an earlier campaign's attempt. The [review](../failed-calls.md) lists them.

**Cost.** A machine that has just stopped answering delays the seal until it is lost, for about 18 s. A copy that stays damaged or unreadable on a
reachable machine, and that no other one has, keeps the trial pending until the operator discards the attempt.

**Tests.** `FailedCollectionTest.failureThatEndsOnlyDelaysTheResult`, `CollectionStateTest`.

# A run's marker ended before its clean-up

**Found by** a tester (a model), by reading the [marker](two-runs-one-cluster.md).

**Symptom.** The coordinator of a run with an inventory dies. The marker ended 30 s later, but the owner cleans up only a minute after the attempt. In between, a run on another machine could start on a cluster that still had its fault, and then meet that clean-up.

**Cause.** The marker followed only the coordinator's heartbeat.

**Fix.** It also lasts while an attempt of the owner may yet run a hook on that cluster. A new run on the same owner takes over the marker, and must check for other machines' markers again.

**Cost.** After a coordinator's death, other machines are refused until the clean-up has ended. An owner that was killed has no marker until a run uses it; it cleans up as soon as it restarts.

**Test.** `ClusterOwnerTest.runStaysVisibleWithoutItsCoordinatorUntilTheCleanupHasEnded`.

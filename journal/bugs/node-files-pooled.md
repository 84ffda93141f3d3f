# Nights with different nodes were pooled

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** One night had an unsafe file on one node, and the next on the other two. `report` pooled them as "No change", and answered "yes".

**Cause.** `ServerSummary` kept only each setting's distinct values.

**Fix.** It also keeps how many nodes have each value, and which started node has which files. Node names were rejected for the other settings, because
an existing cluster's roles move between trials.

**Cost.** A rolling change of an existing cluster gives one variant per stage.

**Test.** `ServerPoolingTest`, which failed without the fix. The tester's script passes.

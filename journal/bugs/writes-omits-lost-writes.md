# `writes` omitted lost writes of an invalid attempt

**Found by:** an independent tester (a model) of the operator's commands.

**Symptom.** With 500 planned rounds and 200 clients, `writes` printed 968 of 1,935 lost writes, and omitted whole clients.

**Cause.** For an invalid attempt, it listed the ranges of `round_findings`, which are shortened to bound the size of `result.json`.

**Fix.** It streams the class `lost` from the recording, as for a valid trial. The columns `offset` and `node` are no longer empty. An invalid
attempt of an earlier format has only the ranges that it stored.

**Test.** `InvalidTrialWritesTest`.

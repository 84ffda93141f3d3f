# A capture accepted a named log receiver that was stopped

**Found by** an independent tester (a model) of the real servers.

**Symptom.** `synchronous_standby_names` named Barman, which was down during the capture. The cluster later lost a write that Barman alone confirmed, and the answer was `yes`.

**Cause.** A capture switched off the files' checks of names that belong to no node.

**Fix.** Those checks apply to the captured value. A capture answers only what `*` matches.

**Cost.** A name that only the primary would use as a standby needs `standby_names`, since a stopped receiver looks the same.

**Test.** The PostgreSQL adapter's `CapturedFactsTest.nameOfNoNodeIsRefused`.

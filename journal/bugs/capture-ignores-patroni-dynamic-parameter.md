# A Patroni parameter that a restart changes was not noticed

**Found by** an independent tester (a model) of the rewritten capture.

**Symptom.** The members ran `synchronous_commit = on` from a local parameter that had been removed from `patroni.yml`. A restart applied the dynamic `local`, and the trial ran `on`.

**Cause.** Every value in the generated `postgresql.conf` counted as one that survives a restart, unless a local parameter contradicted it.

**Fix.** Such a value has the origin `generated`. If a `patroni.yml` is listed, it is compared with the local parameter, else the dynamic one, else the base file's.

**Cost.** One more `postgres -C` for each such parameter and node.

**Test.** The PostgreSQL adapter's `CapturedFactsTest.generatedValueIsComparedWithTheLocalAndDynamicParameters`.

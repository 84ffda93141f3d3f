# Without a `patroni.yml`, a capture's values counted as permanent

**Found by:** a developer (a model), as the remainder of [capture-ignores-patroni-dynamic-parameter](capture-ignores-patroni-dynamic-parameter.md).

**Symptom.** The members run `synchronous_commit = on`, and the dynamic configuration has `local`. With the capture alone, nothing ruled out a `yes`, although a restart applies `local`.

**Cause.** The difference may also come from a local parameter, which survives a restart. The check took the absence of the file for that case.

**Fix.** Each value in Patroni's generated `postgresql.conf` is always compared with the dynamic one. If they differ and no `patroni.yml` is listed, a `yes` needs that file, and the message names the parameters.

**Cost.** A cluster with a replication parameter in a node's own `patroni.yml` needs that file for a `yes`. One with only dynamic parameters does not.

**Test.** The PostgreSQL adapter's `CapturedFactsTest.generatedValueIsComparedWithTheDynamicParameterWithoutAFile`.

# Attempts under different versions of Patroni pooled

Found by an independent tester (a model), as a lead.

**Symptom.** The servers' observed settings, which decide pooling, held no version of Patroni, etcd or HAProxy. By reading,
`report` could answer "yes" from attempts before and after an upgrade; that report was not run.

**Cause.** Only PostgreSQL was queried.

**Fix.** Each node's settings have `patroni_version` from its REST API, and `etcd_version` and `haproxy_version` from the programs
at set-up. A Patroni with a changed version number was recorded with it.

**Cost.** One request per node at set-up and at the final read, and two short commands at set-up.

**Test.** `PatroniCasesTest.trialHasTheVerdictOfTheRealServers`, which failed without the fix.

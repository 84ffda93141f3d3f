# A standby list that also named the primary was refused

- **Found by** an independent tester (a model) of the fixes, before any release: the check for log receivers caused it.
- **Symptom.** `ANY 1 (pg1, pg2, pg3)`, with named standbys and a primary without `primary_conninfo`, gave exit code 2.
- **Cause.** Only nodes that share a name counted as unnamed, so `pg1` seemed to belong to no node.
- **Fix.** A first primary that claims no listed name accounts for one. That name is not given to a standby.
- **Test.** `ConfigurationInspectorTest.acceptsAStandbyListThatAlsoNamesThePrimary`.

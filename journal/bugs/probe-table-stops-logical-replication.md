# The probe table stopped an existing cluster's logical replication

Found by an independent tester (a model) of the connectors.

**Symptom.** With a publication `FOR ALL TABLES` in the account's database, no application row reached the subscriber after a
trial. Dropping the probe table did not repair that.

**Cause.** The publication included the probe table. DDL is not replicated, so the apply worker failed at the first probe row.

**Fix.** The inspection and each set-up refuse a publication of all tables, or of the probe table's schema, before any write.

**Cost.** Such a publication is refused even without a subscriber. The account then needs a database of its own.

**Test.** `AttachedClusterCheckTest.refusesAPublicationThatWouldIncludeTheProbeTable`.

# Losing two of five ledger nodes left a clean trial unresolved

**Found by:** two independent testers (models), of the core and of the fleet.

**Symptom.** Five ledger nodes ran on four machines, and the two with one node each were killed. Staging the recording failed after 2 minutes, without a cause.

**Cause.** The recording needed a majority of the machines, and everything else counts nodes.

**Fix.** An agent's confirmation counts once for each of its ledger nodes.

**Test.** `RecordingMajorityTest`.

# A later loss of the workers' machine left a finished round unresolved

**Found by** the trial simulation: seed 7,314,048 of release 11a4a526.

**How it showed.** Round 1 of a safe `cluster-power-cut` was read without a finding. The machine with the controller and the workers was lost in round 2. Round 1 then
became `unread_primary`, which rules out "yes" for good.

**Cause.** The successor judged round 1 again, without the ack events that had died with the machine. A restart without them is unverified.

**Fix.** The ledger records that a finished round's primaries were verified (`primaries_verified`). That replaces only the missing events; every other rule runs again.
Storing the events was rejected, because they grow with the workers and all decisions share 7 MiB. Treating the round as disturbed would also have excused its real findings.

**Cost.** One small decision per round.

**Tests.** `MissingEventsTest.roundStaysVerifiedIfItsEventsAreLostLater`, and the seed in `ShortSimulationTest`.

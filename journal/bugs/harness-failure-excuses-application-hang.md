# Any failure of the harness explained any round's uncovered writes

**Found by** two independent testers (models), of the fleet and of the core.

**Symptoms.**

- An application hung for a second in round 1. A reboot, a lost ledger majority or a killed worker in round 3 turned that unresolved round into an uncovered one, and the answer became `yes`.
- With 400 mostly idle clients, one killed worker made a safe round unresolved, which ruled out a `yes`.

**Cause.** One predicate decided for the whole attempt whether a worker had failed. It looked for a successor of each affected client among the clients that had issued a write. That list is empty in
an invalid result, so the predicate was true, and it lacks an idle successor, so the predicate was false.

**Fix.** `WorkerFailures` decides per round, from the recording, and `result.json` lists the rounds in `worker_failure_rounds`. A failed worker explains a write only if all of these hold:

- The write follows its client's last other outcome and last read marker. A running worker recorded everything before those.
- The client has a successor among the outcomes or the markers, or a failure of a worker was recorded in that round or later.
- For an application's write, the program had no problem in that round that can leave a write uncovered. Each checkpoint resets the limit on those events, so that every round gets its own.

**Rejected.** The ledger tells a write that was recorded as uncovered from one without an outcome. Carrying that into `outcomes.csv` would change a column's meaning, and would not correct the recordings of 0.4.0.

**Tests.** `WorkerFailuresTest`, and `Format8CampaignTest` on a campaign to which 0.4.0 gave the false `yes`.

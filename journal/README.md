# Journal

Each file records one design decision: the problem, the options that were tried with their numbers, and the choice. A file describes the
build of its time; [the manual](../README.md#manual) describes the present one. [bugs/](bugs) has one file per fixed bug.

## Counting and verdicts

- [Reconciliation](reconciliation.md)
- [Verifying the results of another build of the same format](corrected-rules.md)
- [Uncertain outcomes](uncertain-outcomes.md)
- [Closing a connection without discarding a reply](closing-connections.md)
- [History segments: store what was observed, and judge it in one place](history-segments.md)
- [The origin of each ack, and one timeline of primaries](ack-origins.md)
- [Admission probes, and one rule for the load](admission-probes.md)
- [Failing over a saturated primary](saturation.md)
- [Observations instead of conclusions](verdict-evidence.md)
- [Which primaries count, and how each is verified](verified-primaries.md)
- [Rules for rounds, and the size of the rules](round-rules.md)
- [Recorded facts for steps and unplanned events](step-facts.md)
- [Evidence that a fault step took effect](fault-evidence.md)
- [Signals that no fault step accounts for](unplanned-failures.md)
- [Failures that end the rounds](early-end-of-rounds.md)
- [Paths to a false zero_loss after rounds were added](review-of-rounds.md)
- [Checking the rows of earlier rounds](older-rows.md)
- [The final read](final-read.md)
- [Memory that does not grow with separate ranges](many-ranges.md)
- [Causes of loss](loss-causes.md)
- [Measuring downtime and latency](downtime.md)
- [Log-only writes and format 1](log-only-and-format-1.md)
- [One importer for formats 1 to 7](legacy-importer.md)

## Answers and reports

- [What one campaign found counts against the next](findings-across-campaigns.md)
- [A yes that holds at its stated confidence](answer-rule.md)
- [What a rerun may replace, and what a campaign may promise](campaign-rules.md)
- [Which rounds a campaign counts](campaign-sample.md)
- [One fingerprint decides which losses block which profiles](pooling-fingerprint.md)
- [Campaign IDs and seals](campaign-identity.md)
- [Running until there is an answer](until-answer.md)
- [verify renders stored reports again](verifying-reports.md)
- [The layout of a campaign's report](report-layout.md)
- [Live status, metrics and hooks](live-status.md)
- [Kept data and the drawn seed](kept-data.md)
- [Reducing a loss and testing its fix](reproduce.md)

## The ledger

- [Ledger protocol](ledger-protocol.md)
- [Replacing a lost ledger node](ledger-replacement.md)
- [Ledger nodes share their JVMs](ledger-hosts.md)
- [Ledger capacity](ledger-capacity.md)

## Trials and faults

- [The controller](controller.md)
- [The controller as a state machine](controller-state-machine.md)
- [Rounds in the controller](rounds.md)
- [Terms are pairs of an election and a step](terms.md)
- [Commands expire, and a stall is recorded instead of inferred](command-expiry.md)
- [A warm-up before the first round](warm-up.md)
- [Load generation and the worker's ledger stream](load-generation.md)
- [Choosing the rate of a real database](rate-search.md)
- [One type for each fault action](fault-actions.md)
- [Faults that find what is there](fault-schedules.md)
- [Link emulation](link-emulation.md)
- [Kernel network faults without root](network-namespaces.md)
- [Delays and packet loss between namespaces](namespace-relay.md)
- [Sites](sites.md)
- [Power cut emulation](power-cut-emulation.md)
- [A FUSE volume for real servers' disks](fuse-volume.md)
- [Process supervision](process-supervision.md)
- [Deleting a trial's data](teardown.md)

## Machines

- [Repeat an operation instead of excusing its failure](repeat-instead-of-excuse.md)
- [A failed call is not an empty result](failed-calls.md)
- [Campaign scheduling](campaign-scheduling.md)
- [Placement and overload](placement.md)
- [Health per machine](machine-health.md)
- [What excuses an attempt](lost-machines.md)
- [Continuing a trial whose machine was lost](continuations.md)
- [One owner agent for each existing cluster](owner-agent.md)
- [A campaign on 1,000 agents](fleet-scale.md)
- [Running on many machines](scale.md)
- [Admission by measured use](measured-admission.md)
- [Staggered starts](staggered-starts.md)

## Real servers

- [A capture lists what is harmless](capture-facts.md)
- [The MySQL and MariaDB adapter](mysql-adapter.md)
- [Demoting a MySQL or MariaDB primary](mysql-demotion.md)
- [Running the user's MySQL and MariaDB files](mysql-option-files.md)
- [The PostgreSQL adapter](postgresql-adapter.md)
- [Resolving a user's PostgreSQL and Patroni files](postgresql-user-files.md)
- [The Redis and Valkey adapter](redis-adapter.md)
- [Running a team's own server files](server-files.md)
- [Running real servers: user, directories and disk faults](server-launch.md)
- [Which server settings contradict a result](server-settings.md)
- [Supported versions, and fixes that are valid in the user's file](server-version-ranges.md)
- [Each suggested fix, pasted into the user's file](pasted-fixes.md)
- [Several versions in one trial](mixed-versions.md)
- [Observing replication](observed-replication.md)
- [A capture is rendered as server files](capture.md)
- [Sending the load as an application does](application-load.md)
- [The load does nothing safer than the application](load-no-safer-than-application.md)
- [Incremental reads and restore](incremental-reads-and-restore.md)

## The user's own stack

- [Fences that hold for any client](server-side-fences.md)
- [Started Patroni and Sentinel stacks](stacks.md)
- [Running the user's failover tool](failover-tools.md)
- [Other failover tools and attached clusters](external-failover.md)
- [Presets and rounds on an existing cluster](hooked-actions.md)
- [Deleting probe data, and refusing what could harm an existing cluster](probe-data-on-existing-clusters.md)
- [Counting the writes of the user's own program](applications.md)
- [Topology, failover tools and adapter jars](topology.md)

## The built-in database

- [Replication in the built-in database](replication.md)
- [The built-in database's state store](state-store.md)
- [Log retention and state transfer](log-retention.md)
- [Database nodes that restart with an old disk](old-database-disks.md)
- [The size of the state](state-size.md)
- [CPU and memory of the built-in nodes](node-cost.md)

## Speed

- [Where the night's time goes](where-the-time-goes.md)
- [The whole night](whole-night.md)
- [The night's width](wide-night.md)
- [The full night under machine faults](night-under-faults.md)
- [One repeat of the night on 2-core machines](night-rehearsal.md)
- [CPU per write](cpu-per-write.md)
- [The data path of workers and built-in nodes](data-path.md)
- [CPU and memory outside the workers and database nodes](harness-overhead.md)
- [One worker for a long trial](single-worker.md)
- [JVM options by role](jit-settings.md)
- [A trial's memory](memory.md)
- [Disk use and its reservation](disk-use.md)
- [The size of recordings, and the check of each round](recording-size.md)
- [Reading a night's recordings](reading-a-night.md)
- [Trial start-up](startup.md)
- [The FUSE volume's throughput](volume-throughput.md)
- [The length of a round on real servers](round-length.md)
- [The SQL workers' CPU time per commit](sql-client-cpu.md)
- [CPU and memory against 0.3.0](cpu-against-0.3.0.md)
- [Density and the start of a campaign](density.md)
- [The end of a campaign](campaign-tail.md)
- [The cost of a built-in node's restart](node-restarts.md)
- [The worker's CPU](worker-cpu.md)
- [The tail from ack to commit](ack-to-commit.md)
- [The controller's cost per round and per second](round-cost.md)
- [The cost of a round on real servers](real-server-rounds.md)
- [CPU and latency against 0.4.0](cpu-against-0.4.0.md)
- [Measurements that later ones replaced](earlier-measurements.md)

## Checking lossmeter itself

- [Findings against failures of the harness, on real processes](failure-sweep.md)
- [An oracle that shares nothing with the count](oracle.md)
- [An oracle that cannot share the product's mistakes](independent-oracle.md)
- [The oracle at full size](oracle-at-full-size.md)
- [Verdicts against hand-started clusters](hand-started-clusters.md)
- [Measuring what the faults detect](detection-benchmark.md)
- [Simulating whole trials](trial-simulation.md)
- [Simulating the ledger](ledger-simulation.md)
- [Named scenarios instead of pinned seeds](named-scenarios.md)
- [Mutation testing of the rules](mutation-testing.md)
- [Showing that each miscount fails on the release](regression-check.md)
- [Status of every promise](promises.md)
- [Promises compared with 0.2.0](promises-compared.md)
- [Check of the replaced tests](replaced-tests.md)
- [Test suites](test-suites.md)

## The repository

- [The layout of the repository](layout.md)
- [Libraries for metrics and RPC](libraries.md)
- [Reading settings](settings.md)
- [The manual's layout](manual.md)

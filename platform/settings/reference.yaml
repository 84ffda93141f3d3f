# Every name of the input files. The tables of docs/configuration.md and the files in docs/schemas are generated from it:
#   mvn -pl platform/settings -am test -Dtest=SettingsReferenceTest -Dsurefire.failIfNoSpecifiedTests=false -Dreference.update
#
# Each section except `recorded` and `types` is one table of the manual. `values` replaces the text that the type gives.
# A type is one of these:
#   text | name | boolean | endpoint | any
#   integer [MIN [MAX]] | decimal MIN MAX | duration MIN MAX | range TYPE (a value or MIN..MAX)
#   choice WORD... | number_choice NUMBER... | enum CLASS (in org.lossmeter.settings) | label WORD... (adapters may add words)
#   list TYPE (or a single element) | array TYPE | map TYPE | the name of an entry of `types`
#   a sequence of alternative types | a mapping from field names to types, where ! marks a required field

database:
  seed:
    type: integer
    default: random
    values: 64-bit integer
    meaning: Determines the random choices of the fault and of the load
  placement:
    type: enum PlacementMode
    default: "`auto`"
    meaning: How the trial's processes are [assigned to machines](deployment.md#placement)
  database.type:
    type: label builtin mysql mariadb postgresql redis valkey
    default: "`builtin`"
    meaning: The [database](databases.md) to test. Your own [adapter](writing-an-adapter.md) can add a type
  database.nodes:
    type: integer 2 7
    default: 3
    meaning: "The number of database nodes. With 2, the built-in manager can replace a dead primary only with `failover.require_quorum: false`"
  database.configuration:
    type: name
    values: local name
    meaning: The entry of `configurations` with the [server files](server-configuration.md) or the [capture](capture.md) that the servers run
  database.binaries:
    type: list name
    values: local name, or one per node
    meaning: The entry of `binary_directories` with the [version](databases.md#several-versions) that the servers run
  database.upgrade_binaries:
    type: name
    values: local name
    meaning: The entry of `binary_directories` with the version that a node runs after its restart in a [rolling upgrade](databases.md#several-versions)
  database.settings.NAME:
    type: text
    values: text
    meaning: The value of the server's own setting NAME, on every node. It overrides the server files. The value is recorded, so it must not be a secret
  database.cluster:
    type: text
    values: local name
    meaning: The entry of `clusters` with the [existing cluster](existing-clusters.md) to test. lossmeter then starts no server
  database.endpoint:
    type: text
    values: local name
    meaning: "The entry of that cluster's `endpoints`: a [proxy or pooler](existing-clusters.md#endpoints) through which the clients connect"
  database.tls:
    type: boolean
    default: "`false`"
    meaning: Whether connections to real servers use [TLS](databases.md#tls)
  database.calibration_loss:
    type: decimal 0 0.1
    values: 0 to 10%
    default: 0
    meaning: The share of writes that the built-in database acknowledges and then drops on purpose. It lists them, so that the count can be checked
  database.group_commit_interval:
    type: duration 0s 1s
    default: "`20ms`"
    meaning: How long the built-in database collects writes before it commits them as one batch
  database.log_retention_bytes:
    type: integer 0
    default: depends on the load
    meaning: How much of its [log](builtin-database.md#log-retention) a node of the built-in database keeps
  replication.mode:
    type: enum ReplicationMode
    default: "`semi-sync`; `async` on Redis and Valkey"
    meaning: Whether an ack waits for no replica (`async`), for one (`semi-sync`) or for all (`sync`)
  replication.wait_count:
    type: integer 0
    default: follows from the mode
    meaning: The number of replicas that an ack waits for. Only MySQL, PostgreSQL, Redis and Valkey accept a number that the mode does not imply
  replication.fallback_timeout:
    type: [choice never, duration 1ms 1104h]
    default: "`never`"
    meaning: How long the primary waits for a replica before it falls back to async replication
  replication.ack_point:
    type: enum AckPoint
    default: "`fsync`"
    meaning: Whether a node confirms a write after it has synced it to disk, or as soon as it has received it
  replication.fsync_interval:
    type: duration 1ms 1m
    default: "`1s`"
    meaning: "How often the built-in database syncs its log under `ack_point: receive`"

failover:
  failover.manager:
    type: label builtin patroni sentinel sentinel-quorum command external
    default: "`builtin`; `command` with `failover.tool`; `external` for an existing cluster"
    meaning: The failover tool, which detects the failure and promotes a replica. `external` means one that lossmeter does not start
  failover.tool:
    type: name
    values: local name
    meaning: The entry of `failover_tools` with [your own tool](failover-tools.md), which lossmeter runs beside the servers that it starts
  failover.promotion:
    type: enum PromotionPolicy
    default: "`most-received`"
    meaning: "Which replica the built-in manager promotes: the one that has received most, the one that has applied most, or the reachable one with the lowest number"
  failover.apply_backlog:
    type: boolean
    default: "`true`"
    meaning: With `false`, the built-in manager discards what the promoted replica has received but not yet applied
  failover.require_quorum:
    type: boolean
    default: "`true`"
    meaning: With `false`, the built-in manager promotes a node even if the unreachable nodes may hold acknowledged writes that it lacks
  failover.restart_as_primary:
    type: boolean
    default: "`false`"
    meaning: With `true`, a primary that restarts resumes its role without an election
  failover.toggle_semi_sync:
    type: boolean
    default: "`false`"
    meaning: "For MySQL and MariaDB: set it if your failover tool turns the [semi-sync source flag](server-configuration.md#the-semi-sync-source-flag) off on replicas, and on at a promotion"
  failover.detection_timeout:
    type: duration 200ms 10m
    default: "`3s`; `30s` with `patroni`, `command` or `external`"
    meaning: How long the primary must be unresponsive before a failover begins. With `command` or `external`, set it to your tool's value
  failover.deadline:
    type: duration 1s 1h
    default: "3 times the detection timeout and at least `30s`, plus 300 times the link latency"
    meaning: How long lossmeter waits for a promotion. It must exceed the detection timeout
  failover.settle_time:
    type: duration 100ms 1h
    default: the detection timeout plus half of it, or plus `1s` if that is more
    meaning: How long one node must be the only primary before lossmeter reads it. A value that does not exceed the detection timeout is replaced by the default

load:
  load.clients:
    type: integer 1 100000
    default: "400; with fewer than 8 cores, 20 per core"
    meaning: The number of clients. Each has its own ID and sequence numbers
  load.rate:
    type: [choice auto saturate, integer 1 10000000]
    default: "`auto` on real servers. On the built-in database 60,000, or 1,500 per core with fewer than 8 cores"
    meaning: The [writes per second](workloads.md#the-rate) of all clients together
  load.max_rate:
    type: integer 1 10000000
    default: with `saturate`, 240,000, or 6,000 per core with fewer than 8 cores
    meaning: The upper limit of the rate while the load [saturates](workloads.md#saturation) the primary
  load.workers:
    type: integer 1 1000
    default: one per 30,000 writes/s, at least 2 and at most 8; [sometimes 1](workloads.md#workers)
    meaning: The number of processes that run the clients. It cannot exceed `load.clients`
  load.duration:
    type: duration 100ms 168h
    default: "`20s`"
    meaning: How long the load runs at least. It always continues until the last round has ended
  load.writes:
    type: integer 1
    meaning: The length of the load as a number of writes, instead of `load.duration`. Outages prolong such a load, and postpone its later rounds
  load.stages:
    type: list stage
    values: list of `{duration, rate}`
    meaning: Consecutive periods with their own rates, instead of `load.duration`
  load.timeout:
    type: duration 50ms 10m
    default: "`5s`"
    meaning: How long a client waits for a reply
  load.on_timeout:
    type: enum TimeoutAction
    default: "`both` on SQL databases, otherwise `close`"
    meaning: Whether a client closes its connection or first cancels its statement after a [timeout](workloads.md#timeouts). With `both`, half of the clients do each
  load.keys:
    type: integer 1 100000000
    default: 100,000
    meaning: The number of distinct keys. The built-in database needs fewer than 2,000,000
  load.key_skew:
    type: decimal 0 10
    default: 0.99
    meaning: The Zipf exponent of the keys' popularity. With 0, all keys are equally likely
  load.client_skew:
    type: decimal 0 10
    default: "0.8; 0 on SQL databases with one write per commit"
    meaning: The Zipf exponent of the clients' shares of the rate. With 0, all clients are equally busy
  load.payload_bytes:
    type: list payload_size
    default: 8
    values: 0 to 16,384, or a list of `{bytes, weight}`
    meaning: The size of a write's random payload, which follows its 16-byte [header](formats.md#probe-value)
  load.clients_per_connection:
    type: integer 1 100000
    default: 1
    meaning: The number of clients that share one connection
  load.tap:
    type: endpoint
    meaning: The address of a [proxy that observes](oracle.md#write-your-own-tap) the clients' connections, for an independent count
  load.workload:
    type: enum WorkloadType
    default: "`append`"
    meaning: "On SQL databases: whether a write only inserts a row, or also [transfers](workloads.md#transfers) an amount between two accounts"
  load.accounts:
    type: integer 2 1000000
    default: 10,000
    meaning: The number of accounts for `transfer`
  load.writes_per_commit:
    type: integer 1 10000
    default: 1
    meaning: "On SQL databases: the most writes that one commit takes. MySQL and MariaDB [can default to 10,000](workloads.md#commits)"
  load.sql:
    type: text
    values: local name
    meaning: The entry of `sql` with [your statements](workloads.md#your-own-sql), which run in each write's transaction
  load.application:
    type: name
    values: local name
    meaning: The entry of `applications` with [your program](applications.md), which writes beside lossmeter's own clients
  load.application_clients:
    type: integer 1 1000
    default: "`8`"
    meaning: The number of client IDs among which that program's writes are divided
  load.application_rate:
    type: integer 1 20000
    default: "`100`"
    meaning: That program's writes per second
  load.retries:
    type: integer 0 100
    default: 0
    meaning: "On SQL databases: how often a client [sends a write again](workloads.md#retries) that got no ack"
  load.wait_for_fsync:
    type: boolean
    default: "`false`"
    meaning: "On Redis and Valkey: whether a client confirms each write with `WAITAOF`"

ledger:
  ledger.nodes:
    type: number_choice 3 5
    default: 3
    meaning: The number of [ledger](ledger.md) nodes. Three tolerate one failure, and five tolerate two
  ledger.quorum_timeout:
    type: duration 500ms 10m
    default: "`2s`"
    meaning: If no majority of the ledger nodes is in contact for this long, the attempt is invalid
  ledger.batch_interval:
    type: duration 1ms 100ms
    default: "`15ms`"
    meaning: The longest time for which a worker collects outcomes before it sends them to the ledger
  ledger.reservation:
    type: duration 200ms 1m
    default: "`1s`"
    meaning: A client reserves the sequence numbers for this much of its load in advance
  conditions.network:
    type: enum NetworkMode
    default: "`namespace` with `patroni`, `sentinel-quorum` or `command`, otherwise `proxy`"
    meaning: The [network back end](faults.md#network-back-ends), which applies link faults
  conditions.link_latency:
    type: duration 0s 250ms
    default: "`250us`; 0 with `namespace`"
    meaning: The one-way delay that is added to the links between servers
  conditions.sites:
    type: map list text
    default: none
    values: a list of processes for each site
    meaning: Assigns the database nodes and other processes to [sites](sites.md)
  conditions.site_latency:
    type: duration 0s 250ms
    default: "`0s`"
    meaning: The further one-way delay of the links between two sites
  conditions.clock_skew:
    type: duration 0s 168h
    default: "`0s`"
    meaning: The largest random offset of the timestamps in each lossmeter process's logs. No real clock changes
  conditions.timeout_share:
    type: decimal 0 0.5
    values: 0 to 50%
    default: 0
    meaning: The share of writes whose replies lossmeter withholds, so that they time out and are unanswered

fault:
  fault.type:
    type: fault_type
    default: "`kill-9`; `custom` with `fault.steps`"
    values: a [preset](faults.md#presets), `none`, or any name with `fault.steps`
    meaning: The fault to inject
  fault.steps:
    type: list step_entry
    default: the preset's
    values: "up to 100 [steps](faults.md#steps)"
    meaning: The steps of your own fault
  fault.count:
    type: integer 1 10000
    default: 1
    meaning: The number of rounds. Each injects the fault once
  fault.varied:
    type: boolean
    default: "`true` with several rounds or `fault.replay_round`, except on an existing cluster"
    meaning: Whether the rounds of a preset [vary](faults.md#varied-rounds) its timing and circumstances
  fault.replay_round:
    type: integer 1 10000
    meaning: Runs a single round on a new cluster, with the steps that this round number has under `seed`
  fault.at:
    type: duration 0s 168h
    default: with one round, random within the first 80% of the load
    values: within the load
    meaning: The time from the start of the load to the first step. Further rounds are spread evenly over the rest of the load
  fault.direction:
    type: enum Direction
    default: "`outbound`"
    meaning: The traffic that `one-way-partition` blocks, as seen from the primary
  fault.duration:
    type: duration 1ms 1h
    default: depends on the preset
    meaning: The length of the partition, lag or outage, in the [presets that have one](faults.md#durations)
  fault.requires_failover:
    type: boolean
    default: "`true`, except in [some presets](faults.md#presets-that-accept-a-recovery)"
    meaning: With `false`, a round is also conclusive if the same node recovers as the primary
  harness_faults:
    type: list harness_fault
    values: list of `{at, steps}`
    meaning: "[Faults of lossmeter's own processes](faults.md#harness-faults), which test that the count survives them"

campaign:
  seed:
    type: integer
    default: random; a resumed campaign keeps it
    meaning: Determines the seed of each trial
  faults:
    type: list campaign_fault
    default: "`all`"
    meaning: A list of [presets](faults.md#presets), `all`, `extended`, or mappings of `fault.*` settings without that prefix
  repeats:
    type: integer 1 100000
    default: 1
    meaning: The number of trials for each profile and fault
  max_reruns:
    type: integer 0 10
    default: 2
    meaning: How often a trial may run again after an invalid or inconclusive attempt, 0 to 10
  correlation:
    type: decimal 0 1
    default: 0.2
    meaning: The highest [correlation](concepts.md#confidence) between the rounds of one trial that a `yes` allows for, 0 to 1. A report of several campaigns uses the highest of their values
  accept_unproven:
    type: list text
    default: none
    meaning: The fault types, or `all`, that need no [proof](campaigns.md#proof-of-each-fault) that they can cause a loss. In a report of several campaigns, the latest one that ran the profile decides
  placement:
    type: enum PlacementMode
    default: "`auto`"
    meaning: The `placement` of every trial
  settings:
    type: shared_settings
    meaning: Trial settings for every profile, except `seed`, `fault.type` and `fault.steps`
  profiles:
    type: profiles
    default: one named `default`
    meaning: "The profiles by name. Each may have its own `settings`, `faults` and `repeats`, and `expect`: `zero_loss` (the default), or `loss` for a control"

local:
  binary_directories:
    type: map text
    meaning: The directories of programs that are not on `PATH`. A key is a `database.type`, `patroni`, `etcd`, `haproxy`, or a name for `database.binaries`
  configurations:
    type: map configuration
    meaning: By name, the [server files](server-configuration.md) or [capture](capture.md) that `database.configuration` selects
  clusters:
    type: map cluster
    meaning: By name, the [existing clusters](existing-clusters.md) that `database.cluster` selects
  hooks:
    type: map list text
    meaning: By name, the programs, with their arguments, that apply [your own faults](existing-clusters.md#external-steps) or restore an existing cluster
  sql:
    type: map statements
    meaning: By name, the [statements](workloads.md#your-own-sql) that `load.sql` selects
  applications:
    type: map application
    meaning: By name, the [programs](applications.md) that `load.application` selects
  failover_tools:
    type: map failover_tool
    meaning: By name, the [failover tools](failover-tools.md#the-programs) that `failover.tool` selects
  adapter_jars:
    type: list text
    meaning: The jars of your [adapters](writing-an-adapter.md), or directories of such jars

# The settings of a recording are a valid trial file, and have these names too.
recorded:
  database.sizes: {type: any}
  database.unread_files: {type: any}
  failover.definition: {type: any}
  load.auto_rate: {type: boolean}
  replication.requested.mode: {type: enum ReplicationMode}
  replication.requested.wait_count: {type: integer 0}
  replication.requested.fallback_timeout: {type: [choice never, duration 1ms 1104h]}
  replication.requested.ack_point: {type: enum AckPoint}
  replication.requested.fsync_interval: {type: duration 1ms 1m}

# SchemaGenerator adds fault_type, campaign_fault, shared_settings and profiles.
types:
  stage: {duration!: duration 1ms 168h, rate: integer 1 10000000}
  payload_size: [integer 0 16384, {bytes!: integer 0 16384, weight: decimal 0 1e9}]
  harness_fault: {at: [choice fault, duration 0s 168h], steps!: list step_entry}
  step_entry: [step, {one_of!: list variant}, array step_entry]
  variant: {name: name, weight: integer 1 1000000, requires: list enum reader.Requirement, steps: list step_entry}
  step:
    action!: enum Action
    name: name
    target: list text
    targets: list text
    peers: list text
    direction: enum Direction
    signal: enum Signal
    delay: range duration 1us 48h
    duration: range duration 1ms 48h
    duration_from: enum WaitCondition
    interval: duration 50ms 1h
    until: enum WaitCondition
    unless: enum WaitCondition
    trigger: enum Trigger
    offset: range duration 0s 1h
    auto_restart: boolean
    torn_writes: boolean
    wipe: enum WipeMode
    bytes: range integer 1 2147483647
    bandwidth: range integer 1 2147483647
    share: decimal 0.0001 0.9
    factor: range integer 2 20
    setting: name
    value: text
    hook: name
    expect: enum ExpectedEffect
  profile:
    settings: shared_settings
    faults: list campaign_fault
    repeats: integer 1 100000
    expect: choice zero_loss loss
  configuration:
    server: list text
    persisted_settings: list text
    failover_tool: list text
    group_suffix: text
    schema: text
    capture: text
    standby_names: list text
    nodes: map node_configuration
  node_configuration: {server: list text, persisted_settings: list text, failover_tool: list text, group_suffix: text, schema: text}
  cluster:
    nodes!: list endpoint
    user: text
    password_file: text
    endpoints: map endpoint
    ca_file: text
    client_certificate_file: text
    cleanup_hook: text
    owner: endpoint
    actions: map text
  statements: {setup: list text, transaction!: list text}
  application: {command!: list text, setup: list text, read!: text}
  failover_tool:
    setup: list text
    start: list text
    monitor: list text
    router: list text
    rejoin: list text
    version: list text
    files: list text
    server_arguments: list text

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
    meaning: Determines the faults' draws and the load
  placement:
    type: enum PlacementMode
    default: "`auto`"
    meaning: "See [Placement](deployment.md#placement)"
  database.type:
    type: label builtin mysql mariadb postgresql redis valkey
    default: "`builtin`"
    meaning: The [database](databases.md), or your adapter's
  database.nodes:
    type: integer 2 7
    default: 3
    meaning: "With 2, a failover needs `require_quorum: false`"
  database.configuration:
    type: name
    values: local name
    meaning: Your [server files](server-configuration.md)
  database.binaries:
    type: list name
    values: local name, or one per node
    meaning: "The entry of `binary_directories` whose [programs](databases.md#several-versions) the servers run"
  database.upgrade_binaries:
    type: name
    values: local name
    meaning: "The programs that a node runs after its restart in a [rolling upgrade](databases.md#several-versions)"
  database.settings.NAME:
    type: text
    values: text
    meaning: A server setting. It is recorded, so use no secret
  database.cluster:
    type: text
    values: local name
    meaning: An [existing cluster](existing-clusters.md)
  database.endpoint:
    type: text
    values: local name
    meaning: The proxy of that cluster
  database.tls:
    type: boolean
    default: "`false`"
    meaning: "[TLS](databases.md#tls) on real servers"
  database.calibration_loss:
    type: decimal 0 0.1
    values: 0 to 10%
    default: 0
    meaning: Writes that the built-in database acknowledges and drops
  database.group_commit_interval:
    type: duration 0s 1s
    default: "`20ms`"
    meaning: For the built-in database
  database.log_retention_bytes:
    type: integer 0
    default: by load
    meaning: "The [log that a built-in node keeps](builtin-database.md#log-retention)"
  replication.mode:
    type: enum ReplicationMode
    default: "`semi-sync`; `async` on Redis and Valkey"
    meaning: An ack waits for no replica, one, or the whole replica set
  replication.wait_count:
    type: integer 0
    default: by mode
    meaning: Replicas that an ack waits for, on real servers
  replication.fallback_timeout:
    type: [choice never, duration 1ms 1104h]
    default: "`never`"
    meaning: The wait before the primary falls back to async
  replication.ack_point:
    type: enum AckPoint
    default: "`fsync`"
    meaning: When a node confirms a write
  replication.fsync_interval:
    type: duration 1ms 1m
    default: "`1s`"
    meaning: For the built-in database with `receive`

failover:
  failover.manager:
    type: label builtin patroni sentinel sentinel-quorum command external
    default: "`builtin`; `command` with `failover.tool`; `external` for an existing cluster"
    meaning: The tool that promotes
  failover.tool:
    type: name
    values: local name
    meaning: "[Your own tool](failover-tools.md), on servers that lossmeter starts"
  failover.promotion:
    type: enum PromotionPolicy
    default: "`most-received`"
    meaning: The built-in manager's choice
  failover.apply_backlog:
    type: boolean
    default: "`true`"
    meaning: "`false` discards unapplied records at promotion"
  failover.require_quorum:
    type: boolean
    default: "`true`"
    meaning: "`false` promotes without nodes that may hold acks"
  failover.restart_as_primary:
    type: boolean
    default: "`false`"
    meaning: "`true` lets a restarted primary resume unchecked"
  failover.toggle_semi_sync:
    type: boolean
    default: "`false`"
    meaning: "MySQL, MariaDB: your tool clears the [semi-sync source flag](server-configuration.md#mysql-and-mariadb) on replicas"
  failover.detection_timeout:
    type: duration 200ms 10m
    default: "`3s`; `30s` with `patroni`, `command` or `external`"
    meaning: The primary's silence before a failover
  failover.deadline:
    type: duration 1s 1h
    default: three detection timeouts, at least `30s`, plus 300 link latencies
    meaning: The wait for a promotion; above the detection timeout
  failover.settle_time:
    type: duration 100ms 1h
    default: 1.5 detection timeouts, at least 1 s more than one
    meaning: How long one primary must stay before the read. A value within the detection timeout is raised

load:
  load.clients:
    type: integer 1 100000
    default: 400; below 8 cores, 20 per core
    meaning: Clients
  load.rate:
    type: [choice auto saturate, integer 1 10000000]
    default: "`auto` on real servers; else 60,000, or below 8 cores 1,500 per core"
    meaning: "Total [writes per second](workloads.md#the-rate)"
  load.max_rate:
    type: integer 1 10000000
    default: with `saturate`, four times the numeric default of `load.rate`
    meaning: "The most writes per second with which the load [saturates](workloads.md#saturation) the primary"
  load.workers:
    type: integer 1 1000
    default: one per 30,000 writes/s, from 2 to 8
    meaning: >-
      Processes that run the clients. A trial of the built-in database with at least 10 million writes, at up to 60,000 writes/s and
      1 KiB each, defaults to one, unless it has sites, an application or a step that tells workers apart, as `split-brain` does
  load.duration:
    type: duration 100ms 168h
    default: "`20s`"
    meaning: The load's length. It continues until the last round ends
  load.writes:
    type: integer 1
    meaning: A number of writes, instead of `load.duration`
  load.stages:
    type: list stage
    values: list of `{duration, rate}`
    meaning: Consecutive rates, instead of `load.duration`
  load.timeout:
    type: duration 50ms 10m
    default: "`5s`"
    meaning: The wait for a reply
  load.on_timeout:
    type: enum TimeoutAction
    default: "`both` for SQL, else `close`"
    meaning: "See [Timeouts](workloads.md#timeouts)"
  load.keys:
    type: integer 1 100000000
    default: 100,000
    meaning: Distinct keys; below 2,000,000 for `builtin`
  load.key_skew:
    type: decimal 0 10
    default: 0.99
    meaning: Zipf exponent of key popularity
  load.client_skew:
    type: decimal 0 10
    default: 0.8; 0 for SQL with one write per commit
    meaning: Zipf exponent of the clients' rates
  load.payload_bytes:
    type: list payload_size
    default: 8
    values: 0 to 16,384, or a list of `{bytes, weight}`
    meaning: Bytes after the 16-byte header
  load.clients_per_connection:
    type: integer 1 100000
    default: 1
    meaning: Clients that share a connection
  load.tap:
    type: endpoint
    meaning: "A [wire tap](oracle.md#write-your-own-tap)"
  load.workload:
    type: enum WorkloadType
    default: "`append`"
    meaning: "See [Transfers](workloads.md#transfers)"
  load.accounts:
    type: integer 2 1000000
    default: 10,000
    meaning: Accounts for transfers
  load.writes_per_commit:
    type: integer 1 10000
    default: 1
    meaning: Defaults to 10,000 for MySQL and MariaDB appends with `fsync` at a fixed rate above 200
  load.sql:
    type: text
    values: local name
    meaning: "[Your statements](workloads.md#your-own-sql)"
  load.application:
    type: name
    values: local name
    meaning: "[Your program](applications.md), beside the probe load"
  load.application_clients:
    type: integer 1 1000
    default: "`8`"
    meaning: Its clients
  load.application_rate:
    type: integer 1 20000
    default: "`100`"
    meaning: Its writes per second
  load.retries:
    type: integer 0 100
    default: 0
    meaning: "See [Retries](workloads.md#retries)"
  load.wait_for_fsync:
    type: boolean
    default: "`false`"
    meaning: "`WAITAOF` on Redis and Valkey"

ledger:
  ledger.nodes:
    type: number_choice 3 5
    default: 3
    meaning: Ledger nodes
  ledger.quorum_timeout:
    type: duration 500ms 10m
    default: "`2s`"
    meaning: Time without a majority that invalidates the trial
  ledger.batch_interval:
    type: duration 1ms 100ms
    default: "`15ms`"
    meaning: The longest time that a worker holds an outcome before it sends it
  ledger.reservation:
    type: duration 200ms 1m
    default: "`1s`"
    meaning: How much load a client reserves ahead
  conditions.network:
    type: enum NetworkMode
    default: by failover tool
    meaning: "The [network back end](faults.md#network-back-ends)"
  conditions.link_latency:
    type: duration 0s 250ms
    default: "`250us`; 0 in namespaces"
    meaning: One-way delay between servers
  conditions.sites:
    type: map list text
    default: none
    values: Lists of processes by name
    meaning: The [sites](sites.md) of the nodes
  conditions.site_latency:
    type: duration 0s 250ms
    default: "`0s`"
    meaning: Further one-way delay between two sites
  conditions.clock_skew:
    type: duration 0s 168h
    default: "`0s`"
    meaning: Shifts log timestamps, and no clock
  conditions.timeout_share:
    type: decimal 0 0.5
    values: 0 to 50%
    default: 0
    meaning: Writes whose replies stall until they time out

fault:
  fault.type:
    type: fault_type
    default: "`kill-9`; `custom` with steps"
    values: "a [preset](faults.md#presets), `none`, or your name"
    meaning: The fault
  fault.steps:
    type: list step_entry
    default: the preset's
    values: "up to 100 [steps](faults.md#steps)"
    meaning: Your own fault
  fault.count:
    type: integer 1 10000
    default: 1
    meaning: The number of rounds
  fault.varied:
    type: boolean
    default: "`true` with rounds or a replay, except on an existing cluster"
    meaning: "See [Varied rounds](faults.md#varied-rounds)"
  fault.replay_round:
    type: integer 1 10000
    meaning: Runs only that round's draw from `seed`, on a new cluster
  fault.at:
    type: duration 0s 168h
    default: drawn
    values: within the load
    meaning: When the first step starts. Rounds are spread evenly after it
  fault.direction:
    type: enum Direction
    default: "`outbound`"
    meaning: For `one-way-partition`
  fault.duration:
    type: duration 1ms 1h
    default: by preset
    meaning: The time in parentheses in the presets' table
  fault.requires_failover:
    type: boolean
    default: by preset, else `true`
    meaning: "`false` accepts a recovery"
  harness_faults:
    type: list harness_fault
    values: list of `{at, steps}`
    meaning: "See [Harness faults](faults.md#harness-faults)"

campaign:
  seed:
    type: integer
    default: random, kept for `--resume`
    meaning: Generates the trials' seeds
  faults:
    type: list campaign_fault
    default: "`all`"
    meaning: A list of presets, `all`, `extended`, or mappings of `fault.*` settings
  repeats:
    type: integer 1 100000
    default: 1
    meaning: Trials per profile and fault
  max_reruns:
    type: integer 0 10
    default: 2
    meaning: Reruns per trial, 0 to 10
  correlation:
    type: decimal 0 1
    default: 0.2
    meaning: The highest [correlation](concepts.md#confidence) between the rounds of one trial that a `yes` allows for, 0 to 1. A pool uses the highest of its campaigns
  accept_unproven:
    type: list text
    default: none
    meaning: The fault types, or `all`, that need no [proof](campaigns.md#proof-of-each-fault). In a pool, a profile's latest campaign decides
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
    meaning: "By name, each profile's own `settings`, `faults` and `repeats`, and `expect`: `zero_loss` (default) or `loss`"

local:
  binary_directories:
    type: map text
    meaning: By `database.type`, for `patroni`, `etcd` or `haproxy`, or by a name for `database.binaries`, the directory of its programs
  configurations:
    type: map configuration
    meaning: "[Server files](server-configuration.md) or a [capture](capture.md), by name"
  clusters:
    type: map cluster
    meaning: "[Existing clusters](existing-clusters.md) by name"
  hooks:
    type: map list text
    meaning: Programs with their arguments, by name
  sql:
    type: map statements
    meaning: "[Statements](workloads.md#your-own-sql) by name"
  applications:
    type: map application
    meaning: "[Your programs](applications.md) by name"
  failover_tools:
    type: map failover_tool
    meaning: The programs of [your failover tools](failover-tools.md#the-programs), by name
  adapter_jars:
    type: list text
    meaning: Your [adapters](writing-an-adapter.md)' jars, or directories of them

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

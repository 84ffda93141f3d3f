# The Redis and Valkey cases of expected.csv.
max_reruns: 1
settings:
  load: {clients: 4, rate: 100, duration: 6s, timeout: 2s}
  fault.at: 5s
  failover: {detection_timeout: 2s, deadline: 20s}
  ledger.quorum_timeout: 10s
faults: [one-way-partition, full-partition, &split-brain {type: split-brain, duration: 4s}, replica-lag,
  double-failure, cluster-power-cut]
profiles:
  redis-sentinel: {settings: {database.type: redis, failover.manager: sentinel, replication.mode: async}}
  redis: {faults: cluster-power-cut, settings: {database.type: redis, replication.mode: semi-sync}}
  valkey: {faults: cluster-power-cut, settings: {database.type: valkey, replication.mode: semi-sync}}
  valkey-sentinel: {faults: [*split-brain], settings: {database.type: valkey, failover.manager: sentinel, replication.mode: async}}
  redis-sentinel-wait: {faults: [*split-brain], settings: {database.type: redis, failover.manager: sentinel, replication.mode: semi-sync}}

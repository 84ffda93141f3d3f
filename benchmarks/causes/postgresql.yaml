# The PostgreSQL cases of expected.csv.
max_reruns: 1
settings:
  load: {clients: 4, rate: 100, duration: 6s, timeout: 2s}
  fault.at: 5s
  failover: {detection_timeout: 2s, deadline: 20s}
  ledger.quorum_timeout: 10s
  database.type: postgresql
faults: [one-way-partition, full-partition, &split-brain {type: split-brain, duration: 4s}, replica-lag,
  apply-lag, double-failure, cluster-power-cut]
profiles:
  postgresql-on: {faults: [*split-brain, cluster-power-cut]}
  postgresql-local: {settings: {database.settings.synchronous_commit: local}}
  postgresql-off: {faults: [replica-lag, cluster-power-cut], settings: {database.settings.synchronous_commit: "off"}}

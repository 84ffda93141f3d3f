# Faults that lose writes only if some are in flight, and so need a higher rate.
max_reruns: 0
settings:
  load: {clients: 16, rate: 2000, duration: 4s}
  fault.at: 3s
  failover: {detection_timeout: 2s, deadline: 20s}
  ledger.quorum_timeout: 10s
faults: [double-failure, cluster-power-cut]
profiles:
  mariadb: {settings: {database.type: mariadb, load.rate: 1000, load.writes_per_commit: 10000, load.client_skew: 0.8}}
  postgresql-local:
    faults: [apply-lag, double-failure, cluster-power-cut]
    settings: {database: {type: postgresql, settings: {synchronous_commit: local}}}
  redis-sentinel:
    faults: cluster-power-cut
    settings: {database.type: redis, failover.manager: sentinel, replication.mode: async}

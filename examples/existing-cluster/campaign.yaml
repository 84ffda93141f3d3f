# The faults that the hooks in local.yaml can apply.
faults: [kill-9, pause, one-way-partition, full-partition, split-brain, double-failure, switchover]
settings:
  database: {type: postgresql, cluster: staging}
  failover.detection_timeout: 30s  # Patroni's ttl
  fault.count: 10
  load.clients: 20
  load.on_timeout: close

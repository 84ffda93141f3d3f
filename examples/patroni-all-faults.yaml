# Can Patroni's strict synchronous mode promise zero loss under all twelve faults? See docs/patroni.md.
faults: all
# Patroni does not watch the leader's disk, so this fault causes no failover that could lose writes.
accept_unproven: [disk-stall]
settings:
  database.type: postgresql
  failover: {manager: patroni, detection_timeout: 20s} # Patroni's ttl; 6s is faster, and needs Patroni 3.0
  load: {clients: 16, rate: 200, duration: 20s, on_timeout: close} # No client cancels a commit
  fault.count: 10

profiles:
  strict:
    repeats: 6 # For a risk of 10%; 65 for 1%
    settings:
      replication: {mode: semi-sync, fallback_timeout: never}

  async-control:
    expect: loss
    faults: [kill-9, power-cut, pause, one-way-partition, full-partition, split-brain, replica-lag, apply-lag, crash-restart,
             double-failure, cluster-power-cut]
    settings: {replication.mode: async}

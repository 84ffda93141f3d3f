# The eight further presets, under a light load and short timeouts.
seed: 1
faults: extended
# These orderly changes need not lose writes even under async replication.
accept_unproven: [switchover, graceful-shutdown, rolling-restart]
settings:
  load: {clients: 10, rate: 1_000, duration: 5s, timeout: 2s}
  ledger.batch_interval: 50ms
  failover: {detection_timeout: 1500ms, deadline: 15s}
profiles:
  semi-sync:
    settings: {fault.count: 20}
  async:
    settings: {fault.count: 10, replication.mode: async}
    expect: loss

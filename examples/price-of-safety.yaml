# A few minutes on one machine: two candidate profiles and a control, compared by loss, downtime and latency.
faults: [kill-9, replica-lag, {type: split-brain, duration: 4s}]
settings:
  load: {clients: 16, rate: 1_000, duration: 12s}
  fault: {count: 3, varied: false}
  failover.detection_timeout: 2s

profiles:
  production:
  fallback-1s:
    settings: {replication.fallback_timeout: 1s}
  async:
    expect: loss
    settings: {replication: {mode: async, ack_point: receive}}

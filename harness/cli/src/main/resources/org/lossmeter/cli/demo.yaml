# The demo command sets load.rate from the machine's cores.
faults: [{type: split-brain, at: 2s}]
max_reruns: 1
settings:
  load: {clients: 40, workers: 2, rate: %s, duration: 6s, timeout: 15s}

profiles:
  async:
    expect: loss
    settings:
      replication.mode: async
  safe-semi-sync:
    settings:
      replication.mode: semi-sync
  mysql-like-semi-sync:
    expect: loss
    settings:
      replication: {mode: semi-sync, fallback_timeout: 10s, ack_point: receive}

faults: [none, replica-lag]
max_reruns: 0
settings: {load: {clients: 8, workers: 1, rate: 300, duration: 6s}, failover.settle_time: 1s, failover.detection_timeout: 2s}
profiles:
  async: {settings: {replication.mode: async}}
  safe: {settings: {replication.mode: semi-sync}}

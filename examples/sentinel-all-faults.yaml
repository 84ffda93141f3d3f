# Does WAIT 1 keep every write under three Sentinels and all twelve faults? See docs/databases.md.
faults: all
settings:
  database.type: redis
  failover.manager: sentinel-quorum
  load: {clients: 16, rate: 200, duration: 20s}
  fault.count: 10

profiles:
  wait-1:
    repeats: 6 # For a risk of 10%; 65 for 1%
    settings: {replication.mode: semi-sync}

  async-control:
    expect: loss
    settings: {replication.mode: async}

# Many failovers under a light load: 312 rounds of each fault.
# 299 clean ones bound a fault's chance of losing writes below 1% (95%).
faults: all
repeats: 12
settings:
  load: {clients: 40, workers: 2, rate: 4_000}

# The load runs until the last round has ended. These durations give each round 5 s of steady load.
profiles:
  safe-semi-sync:
    settings:
      replication.mode: semi-sync
      fault.count: 26
      load.duration: 130s

  async-control:
    expect: loss
    repeats: 1
    settings:
      replication.mode: async
      fault.count: 10
      load.duration: 50s

# Many failovers under a light load: 65 trials of 10 rounds for each fault.
# 60 clean ones bound a fault's chance of losing writes below 1% (95%).
faults: all
repeats: 65
settings:
  load: {clients: 40, workers: 2, rate: 4_000}

# The load runs until the last round has ended. These durations give each round 5 s of steady load.
profiles:
  safe-semi-sync:
    settings:
      replication.mode: semi-sync
      fault.count: 10
      load.duration: 50s

  # A yes needs a loss of this profile under each fault.
  async-control:
    expect: loss
    repeats: 3
    settings:
      replication.mode: async
      fault.count: 10
      load.duration: 50s

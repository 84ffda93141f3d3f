# A full night: 12 faults x 25 repeats of 200 million writes and 120 rounds each, plus controls and a calibration.
# A trial takes 56 minutes, or up to about 75 if its fault kills the primary, because it makes up for the writes that each
# outage skips. To see the machines and the hours that this needs:
#   lossmeter campaign examples/night.yaml --dry-run
faults: all
repeats: 25
settings:
  load: {clients: 400, rate: 60_000}

profiles:
  safe-semi-sync:
    settings:
      load.writes: 200_000_000
      fault.count: 120
      replication.mode: semi-sync

  # Shows that each fault can lose writes and that the harness sees it.
  async-control:
    expect: loss
    repeats: 1
    settings:
      load.duration: 60s
      fault.count: 12
      replication.mode: async

  # The database drops 0.01% of the writes that it acknowledges. The trial must find exactly those.
  calibration:
    faults: [kill-9]
    repeats: 1
    settings:
      load.duration: 60s
      database.calibration_loss: 0.0001

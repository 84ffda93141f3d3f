# The campaign behind the MySQL figure of docs/measurements.md. Run it with campaign_density.py.
faults: [kill-9]
repeats: 4
seed: 7
settings:
  database: {type: mysql}
  load: {clients: 16, rate: 100}
profiles:
  semi-sync:
    settings:
      replication.mode: semi-sync
      fault.count: 6
      load.duration: 30s

# Does this patroni.yml lose acknowledged writes? See docs/patroni.md.
# These faults need no FUSE. With it, add power-cut, disk-stall, crash-restart and cluster-power-cut.
faults: [kill-9, pause, one-way-partition, full-partition, split-brain, double-failure, switchover]
# An orderly switchover need not lose writes even under async replication.
accept_unproven: [switchover]
repeats: 1 # 65 for a yes
settings:
  database: {type: postgresql, configuration: patroni}
  failover.manager: patroni
  load: {clients: 16, rate: 300}

profiles:
  production:
    settings:
      fault.count: 2 # 10 for a yes
      load.duration: 10s # 5 s per round

  # Shows that the campaign can see a loss. A yes needs one under each fault: remove these faults, and run 10 rounds.
  async-control:
    expect: loss
    faults: [one-way-partition]
    repeats: 1
    settings:
      database.settings.synchronous_commit: local

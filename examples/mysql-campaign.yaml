# Does this my.cnf lose acknowledged writes? See docs/mysql.md.
# These faults need no FUSE. With it, `faults: all` adds the power cuts and the disk stall.
faults: [kill-9, pause, one-way-partition, full-partition, split-brain, replica-lag, apply-lag, double-failure]
repeats: 1 # 65 for a yes
settings:
  database: {type: mysql, configuration: mysql}
  # Clients outwait the vendor's 10 s semi-sync timeout, so they see the acks that follow a fallback.
  load: {clients: 16, rate: 100, timeout: 15s}

profiles:
  production:
    settings:
      fault.count: 2 # 10 for a yes
      load.duration: 10s # 5 s per round

  # Shows that the campaign can see a loss. A yes needs one under each fault: remove these faults, and run 10 rounds.
  async-control:
    expect: loss
    faults: [replica-lag]
    repeats: 1
    settings:
      database.settings.rpl_semi_sync_source_enabled: "OFF"

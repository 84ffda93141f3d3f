# What a remote standby costs in latency, and what losing a site costs without one. See docs/sites.md.
faults: [site-power-cut]
settings:
  load: {clients: 50, rate: 400, duration: 10s}
  fault: {count: 3, varied: false}
  # Promotes the remote node also if the lost site had the majority, as an operator would.
  failover: {require_quorum: false, detection_timeout: 2s}
  conditions.site_latency: 40ms

profiles:
  # The replica beside the primary confirms each write first.
  local-standby:
    expect: loss
    settings:
      conditions.sites: {east: [database-1, database-2], west: [database-3]}

  remote-standby:
    settings:
      conditions.sites: {east: [database-1, database-2], west: [database-3]}
      replication.mode: sync

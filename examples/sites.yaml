# What a remote standby costs in latency, and what losing a site costs without one. See docs/sites.md.
faults: [site-power-cut]
repeats: 3 # One round each, because a second one would begin with the primary in the other site
settings:
  load: {clients: 50, rate: 400, duration: 15s}
  # Promotes the remote node although the lost site had the majority, as an operator would.
  failover: {require_quorum: false, detection_timeout: 2s}
  conditions:
    sites: {east: [database-1, database-2], west: [database-3]}
    site_latency: 40ms

profiles:
  # The replica beside the primary confirms each write first.
  local-standby:
    settings: {replication.mode: semi-sync}
  remote-standby:
    settings: {replication.mode: sync}

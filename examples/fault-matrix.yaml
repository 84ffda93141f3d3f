# Which fault exposes which setting. Its verdict is loss by design.
seed: 1
repeats: 5
settings:
  load: {clients: 40, rate: 4_000, duration: 7s}

profiles:
  async:
    settings: {replication.mode: async}
  semi-sync:
  sync:
    settings: {replication.mode: sync}
  fallback-10s:
    faults: [split-brain, one-way-partition, replica-lag]
    settings: {replication.fallback_timeout: 10s}
  ack-on-receive:
    faults:
      - power-cut
      - crash-restart
      - cluster-power-cut
      - type: cluster-kill-9
        steps:
          - {name: fault, action: signal, signal: kill, target: databases}
          - {action: restart, target: replicas}
    settings: {replication.ack_point: receive}
  most-applied:
    faults: [apply-lag]
    settings: {failover.promotion: most-applied}
  first-reachable:
    faults: [apply-lag, double-failure]
    settings: {failover.promotion: first-reachable}
  discard-backlog:
    faults: [apply-lag]
    settings: {failover.apply_backlog: false}
  no-quorum:
    faults: [double-failure]
    settings: {failover.require_quorum: false}
  restart-as-primary:
    faults: [crash-restart]
    settings: {failover.restart_as_primary: true, replication.ack_point: receive}
  # Replicas in another region, and no wait for any fsync.
  async-remote:
    settings: {replication.mode: async, replication.ack_point: receive, conditions.link_latency: 20ms}
  # 80 MB/s into a link that carries 16 MiB per 250 ms, so a backlog builds up inside the primary.
  async-saturated:
    faults: [kill-9, power-cut]
    settings:
      replication.mode: async
      conditions.link_latency: 250ms
      load: {rate: 5_000, payload_bytes: 16_000}

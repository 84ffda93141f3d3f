- *disturbance
- one_of:
    - <<: *after-lag
      steps:
        - *slow-disks
        - *lag
        - <<: [*on-ack, &fault {name: fault, action: link-stall, target: current-primary, peers: peers, direction: "${fault.direction:-outbound}"}]
    - {<<: *after-outage, steps: [*outage, *fault]}
    - {<<: *after-switchover, steps: [*new-primary, {<<: [*on-ack, *fault]}]}
    - name: only-manager-cut-off
      weight: 3
      requires: builtin-manager
      steps: [*lag, {<<: *fault, peers: failover-manager}]
- *deposal

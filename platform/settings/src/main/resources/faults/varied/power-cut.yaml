- *disturbance
- one_of:
    - <<: *after-lag
      steps:
        - *slow-disks
        - *lag
        - <<: [*on-ack, &fault {name: fault, action: power-cut, target: current-primary}]
    - {<<: *after-outage, steps: [*outage, *fault]}
    - {<<: *after-switchover, steps: [*new-primary, {<<: [*on-ack, *fault]}]}
- *failover

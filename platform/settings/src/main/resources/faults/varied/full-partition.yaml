- *disturbance
- one_of:
    - <<: *after-lag
      steps:
        - *slow-disks
        - *lag
        - <<: [*on-ack, &fault {name: fault, action: link-stall, target: current-primary, peers: [peers, clients]}]
    - {<<: *after-outage, steps: [*outage, *fault]}
    - {<<: *after-switchover, steps: [*new-primary, {<<: [*on-ack, *fault]}]}
- *deposal

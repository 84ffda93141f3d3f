- *disturbance
- one_of:
    - <<: *after-lag
      steps:
        - *lag
        - <<: [*on-ack, &fault {name: fault, action: link-stall, targets: [current-primary, odd-workers], peers: [peers, even-workers]}]
        - *deposal
    - {<<: *after-switchover, steps: [*new-primary, {<<: [*on-ack, *fault]}, *deposal]}
    - name: replicas-reach-both-sides
      weight: 3
      requires: builtin-manager
      steps: [*lag, &partial-fault {<<: *fault, peers: [failover-manager, even-workers]}, *deposal]
    - name: replica-restarts-between-two-primaries
      weight: 2
      requires: [builtin-database, builtin-manager, several-replicas]
      steps:
        - *partial-fault
        - {name: second-fault, action: power-cut, target: current-replica, trigger: promotion, offset: 0..100ms}
        - {action: restart, target: "targets-of:second-fault"}
        - {action: wait, duration: "${fault.duration:-500ms..2s}"}
        - {action: heal}

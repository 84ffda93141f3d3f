- *slow-disks
- {action: link-stall, target: primary, peers: [${lagging_replicas}]}
- one_of:
    - weight: 1
    - {name: slow-link, weight: 2, requires: replication-links, steps: *slow-link}
    - {name: congested-link, requires: replication-links, steps: *congested-link}
- {action: wait, duration: "${past_commit}..2s"}
- *burst
- one_of:
    - steps: {name: fault, action: signal, signal: kill, targets: [primary, "${leading_replica}"]}
    - name: power-cut
      weight: 3
      requires: builtin-database
      steps: {name: fault, action: power-cut, targets: [primary, "${leading_replica}"]}
- {action: heal}
- {action: wait, duration: "${fault.duration:-${detection:0.4..2}}"}
- one_of:
    - weight: 4
      steps: [{action: restart, target: "${leading_replica}"}, *primary-return]
    - name: replica-returns-with-torn-tail
      requires: builtin-database
      steps:
        - {action: wipe, wipe: torn-tail, bytes: "${log_tail_bytes}", target: "${leading_replica}"}
        - {action: restart, target: primary}
        - {action: wait, duration: "${detection:0.1..1.4}"}
        - {action: restart, target: "${leading_replica}"}

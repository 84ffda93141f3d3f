- {action: disk-delay, target: replicas, delay: "${slow_sync}"}
- {action: wait, duration: 500ms} # if ${slow_sync}
- one_of:
    - {weight: 2, steps: [*slow-disks, *lag]}
    - {name: all-disks-slow, requires: [builtin-database, fsync-before-ack], steps: *all-disks-slow}
- {<<: *on-ack, name: fault, action: power-cut, target: databases}
- {action: heal}
- one_of:
    - {weight: 2, steps: {action: restart, target: replicas}}
    - name: one-replica-returns-first
      requires: several-replicas
      steps:
        - {action: restart, target: replica-1}
        - {action: wait, duration: "${detection:0.4..2}"}
        - {action: restart, targets: [${other_replicas}]}
- *primary-return

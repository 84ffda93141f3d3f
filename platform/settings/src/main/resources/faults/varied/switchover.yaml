- *slow-disks
- one_of:
    - {<<: *after-lag, steps: [*lag, {<<: [*on-ack, &fault {name: fault, action: switchover}]}]}
    # A tool that promotes no disconnected replica refuses the request.
    - {<<: *after-outage, requires: [replication-links, promotes-disconnected], steps: [*outage, *fault]}
    - {name: slow-election, weight: 2, requires: builtin-manager, steps: [*slow-election, *fault]}
- {action: heal, trigger: promotion}
- *rejoin-fault

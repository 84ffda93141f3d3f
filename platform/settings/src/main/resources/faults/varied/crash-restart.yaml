- *disturbance
- one_of:
    - <<: *after-lag
      steps:
        - *slow-disks
        - *lag
        - <<: [*on-ack, &fault {name: fault, action: power-cut, target: current-primary}]
    - {<<: *after-outage, steps: [*outage, *fault]}
    - {<<: *after-switchover, steps: [*new-primary, {<<: [*on-ack, *fault]}]}
- {action: heal}
- one_of:
    - weight: 2
    - {name: delayed-restart, steps: {action: wait, duration: "${detection:0.4..1.4}"}}
    # This tool's primary keeps its role and all that it had synced unless it returns during or after the election.
    - {name: restart-in-election, weight: 3, steps: {action: wait, duration: "${detection:1..1.6}"}} # if ${refuses_disconnected}
- {name: restart, action: restart, target: "targets-of:fault"}
- one_of:
    - weight: 3
    - name: second-crash
      requires: [builtin-database, builtin-manager, several-replicas]
      steps:
        - {action: wait, duration: 1ms..400ms}
        - {action: power-cut, target: "targets-of:fault"}
        - {action: restart, target: "targets-of:fault"}

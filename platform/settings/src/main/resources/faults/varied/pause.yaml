- *disturbance
- one_of:
    - <<: *after-lag
      steps:
        - *slow-disks
        - *lag
        - <<: [*on-ack, &fault {name: fault, action: signal, signal: stop, target: current-primary}]
    - {<<: *after-outage, steps: [*outage, *fault]}
    # A paused primary's delayed bytes still arrive, and this tool's router closes its clients' sessions.
    - {<<: *after-outage, weight: 5, steps: [*outage, *fault]} # if ${refuses_disconnected}
    - {<<: *after-switchover, steps: [*new-primary, {<<: [*on-ack, *fault]}]}
- *deposal

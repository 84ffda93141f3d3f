- one_of:
    - weight: 4
    - name: brief-disk-stall
      requires: [builtin-database, fsync-before-ack]
      steps: [{action: disk-stall, target: primary}, *recovery]
- one_of:
    - weight: 2 # A live primary goes on sending, so only an outage leaves its replicas behind.
      steps:
        - *lag
        - <<: [*on-ack, &fault {name: fault, action: disk-stall, target: current-primary}]
    - {<<: *after-outage, weight: 8, requires: [builtin-database, builtin-manager], steps: [*outage, *fault]}
    # A real server syncs nothing while its commits wait, so its outage must outlast the fallback timeout.
    - {name: after-fallback, weight: 4, requires: [real-database, builtin-manager], steps: [{action: link-stall, target: primary, peers: replicas}, {action: wait, duration: "${past_fallback}"}, *fault]}
    - {<<: *after-switchover, weight: 1, steps: [*new-primary, {<<: [*on-ack, *fault]}]}
- *deposal

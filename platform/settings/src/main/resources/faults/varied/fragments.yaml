# The parts that the varied schedules share. "detection:0.5..1.5" is a range in multiples of that timeout.

# Aims a step at the commit cycle.
- &on-ack {trigger: ack, offset: "${commit_cycle}"}

# Ends a disturbance before failure detection.
- &recovery
  - {action: wait, duration: "${detection:0.05..0.6}"}
  - {action: heal}
  - {action: wait, duration: "${detection:0.15..0.4}"} # if ${builtin_manager}
  # Other tools reconnect only in their next loop.
  - {action: wait, duration: "${detection:0.3..0.5}"} # if ${other_manager}

- &disturbance
  one_of:
    - weight: 8
    - name: brief-pause
      steps: [{action: signal, signal: stop, target: primary}, *recovery]
    - name: brief-partition
      requires: builtin-manager
      steps: [{action: link-stall, target: primary, peers: peers}, *recovery]

- &burst
  one_of:
    - weight: 3
    - name: burst
      steps:
        - &load-burst {action: load-burst, factor: 2..4, duration: 400ms..800ms}
        - {action: wait, duration: 20ms..300ms}

# Lengthens the time between a write and its fsync.
- &slow-disks
  one_of:
    - weight: 3
    - name: slow-replica-disks
      weight: 2
      requires: [builtin-database, fsync-before-ack]
      steps:
        - {action: disk-delay, target: replicas, delay: "${detection:0.01..0.06}"}
        - {action: wait, duration: "${past_commit}"}
    - name: slow-primary-disk
      requires: [builtin-database, fsync-before-ack]
      steps:
        - {action: disk-delay, target: primary, delay: "${detection:0.01..0.06}"}
        - {action: wait, duration: "${past_commit}"}

# Prolongs background disk work on every node at once. The burst makes such work more likely to start.
- &all-disks-slow
  - one_of:
      - steps: {action: disk-delay, target: databases, delay: "${shortest_timeout:0.01..0.1}"}
      - {weight: 2, steps: {action: disk-delay, target: databases, delay: "${shortest_timeout:0.1..0.3}"}}
  - *load-burst
  - {action: wait, duration: "${past_commit}"}
  - {action: wait, duration: "${shortest_timeout:0.2..0.8}"}

- &slow-link {action: link-delay, target: primary, peers: replicas, direction: outbound, delay: 60ms..600ms}
- &congested-link {action: link-limit, target: primary, peers: replicas, direction: outbound, bandwidth: "${congested_bandwidth}"}

# Replication falls behind, and acks continue.
- &lag
  - one_of:
      - weight: 2
      - {name: slow-link, weight: 2, requires: replication-links, steps: *slow-link}
      - {name: congested-link, weight: 2, requires: replication-links, steps: *congested-link}
      - name: uneven-lag
        weight: 4
        requires: replication-links
        steps: [*slow-link, {<<: *slow-link, peers: replica-1}]
      - name: slow-replica-acks
        requires: builtin-database
        steps: {<<: *slow-link, direction: inbound}
  - {action: wait, duration: "${past_commit}..1200ms"}
  - *burst

# Lasts less or more than each timeout in force.
- &hold
  one_of:
    - {weight: 4, steps: {action: wait, duration: "${past_commit}..1500ms"}}
    - {name: near-detection-timeout, steps: {action: wait, duration: "${detection:0.7..1.4}"}}
    - {name: near-client-timeout, weight: 2, steps: {action: wait, duration: "${client_timeout:0.7..1.4}"}}
    - {name: near-fallback-timeout, weight: 7, steps: {action: wait, duration: "${fallback:0.8..1.6}"}}

# Replication stops, and acks may stop with it.
- &outage
  - one_of:
      - name: replication-stalled
        weight: 2
        requires: promotes-disconnected
        steps: [{action: link-stall, target: primary, peers: replicas}, *hold]
      # A longer outage leaves this tool no replica that it would promote.
      - {name: replication-stalled, steps: [{action: link-stall, target: primary, peers: replicas}, {action: wait, duration: "${past_commit}..1200ms"}]} # if ${refuses_disconnected}
      - name: replicas-disconnected
        weight: 2
        requires: promotes-disconnected
        steps: [{action: link-reset, target: primary, peers: replicas}, *hold]
      - name: one-replica-disconnected
        requires: [several-replicas, promotes-disconnected]
        steps: [*slow-link, {action: link-reset, target: primary, peers: replica-1}, *hold]
      - name: replicas-catching-up
        requires: builtin-database
        steps:
          - *congested-link
          - {action: wait, duration: "${past_commit}"}
          - {action: link-reset, target: primary, peers: replicas, duration: 300ms}
          - {action: wait, duration: 400ms..1s}
  - *burst

# A switchover precedes the fault, which then hits a primary that is new in its term. The former
# primary receives nothing of that term, so that it cannot win the next election.
- &new-primary
  one_of:
    - name: first-ack-of-term
      steps:
        - {action: link-stall, target: primary, peers: replicas}
        - {action: wait, duration: "${past_commit}..1200ms"}
        # The delay precedes the promotion, so that the first acknowledged write cannot pass before it.
        # If acks await no replica, the first one precedes its connection, and a slow link would hold nothing.
        - {<<: *slow-link, target: "${each_replica}"} # if ${acks_await_replica}
        - {action: switchover}
        - {action: wait, duration: 1ms, trigger: promotion}
    - name: former-primary-rejoining
      steps:
        - {action: link-stall, target: primary, peers: replicas, duration: 1200ms}
        - {action: wait, duration: 1s}
        - {action: switchover}
        - {<<: *slow-link, target: current-primary, trigger: promotion}
        - {<<: *slow-link, target: current-primary, peers: former-primary, delay: 1h}
        - {action: wait, duration: 300ms..800ms}
    # The fault awaits an ack, so it hits during this partition only if the new primary commits alone.
    - name: replicas-partitioned
      steps:
        - {action: link-stall, target: primary, peers: replicas}
        - {action: wait, duration: "${past_commit}..1200ms"}
        - {action: link-stall, target: "${each_replica}", peers: replicas, duration: 1500ms..3s, duration_from: promotion}
        - {action: switchover}
        - {action: wait, duration: 1ms..300ms, trigger: promotion}

# The weights and requirements of the three ways to a fault on the primary.
- &after-lag {weight: 5}
- &after-outage {weight: 3, requires: replication-links}
- &after-switchover {weight: 2, requires: [builtin-database, builtin-manager, spare-replica]}

- &slow-election {action: link-delay, target: failover-manager, peers: current-replicas, delay: "${detection:0.005..0.04}"}

- &election-fault
  one_of:
    - weight: 6
    - {name: slow-election, requires: builtin-manager, steps: *slow-election}
    - name: replica-unreachable-in-election
      weight: 2
      requires: builtin-manager
      steps: {action: link-stall, target: failover-manager, peers: current-replica, duration: "${detection:0.8..2.5}"}
    - name: replica-paused-in-election
      requires: [builtin-database, builtin-manager, several-replicas]
      steps:
        - *slow-election
        - {action: signal, signal: stop, target: current-replica, duration: "${detection:0.05..0.4}", trigger: election}
    - name: manager-killed-in-election
      requires: builtin-manager
      steps:
        - *slow-election
        - {action: signal, signal: kill, target: failover-manager, trigger: election, offset: "${detection:0..0.02}"}

- &catch-up-fault
  one_of:
    - weight: 8
    - {name: new-primary-paused, steps: {action: signal, signal: stop, target: current-primary, duration: "${detection:0.05..0.4}"}} # if ${builtin_manager}
    # Another tool may have refused to promote.
    - {name: successors-paused, steps: {action: signal, signal: stop, target: replicas, duration: "${detection:0.05..0.4}"}} # if ${other_manager}
    - name: replica-paused-in-catch-up
      requires: [builtin-manager, several-replicas]
      steps: {action: signal, signal: stop, target: current-replica, duration: "${detection:0.05..1.4}"}

# What follows a fault that the primary does not survive.
- &failover
  - *election-fault
  - {action: heal, trigger: promotion}
  - *catch-up-fault
  - {action: restart, target: "${required_replica}"}

- &rejoin-fault
  one_of:
    - weight: 4
    - name: power-cut-in-rejoin
      requires: [builtin-database, builtin-manager]
      steps:
        - {action: power-cut, target: former-primary, trigger: rejoin, offset: 0..30ms}
        - {action: restart, target: former-primary}

# What follows a fault that the primary survives.
- &deposal
  - *election-fault
  - {action: wait, duration: "${fault.duration}"}
  - *hold
  - {action: heal, trigger: promotion, offset: 1ms..2s}
  - *rejoin-fault

# Under safe settings the built-in database gives restarted nodes no vote, and waits for the primary.
# A primary that returns without its newest records cannot hide what the replicas lost.
- &primary-return
  one_of:
    - weight: 1
      steps: # after ${quorum_wait}
        - {action: wait, until: promotion, duration: "${quorum_wait}"}
        - {action: restart, target: primary${unless_promotion}} # after ${quorum_wait}
    - name: primary-returns-with-torn-tail
      weight: 3
      requires: builtin-database
      steps:
        - {action: wait, until: promotion, duration: "${quorum_wait}"}
        - {action: wipe, wipe: torn-tail, bytes: "${log_tail_bytes}", target: primary${unless_promotion}}
        - {action: restart, target: primary${unless_promotion}}

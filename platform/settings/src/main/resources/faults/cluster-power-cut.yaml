# All nodes lose power, and only the replicas return.
- {name: slow-replica-disks, action: disk-delay, target: replicas, delay: "${slow_sync}"}
- {name: slow-commits, action: wait, duration: 500ms} # if ${slow_sync}
# A slow sync starts with an ack. At any other instant, the replicas may have nothing left to sync.
- {name: fault, action: power-cut, target: databases${during_slow_sync}}
- {name: heal, action: heal} # if ${slow_sync}
- {name: restart, action: restart, target: replicas}
# Under safe settings the built-in database gives restarted nodes no vote, and waits for the primary.
- {name: promotion, action: wait, until: promotion, duration: "${quorum_wait}"}
- {name: restart-primary, action: restart, target: primary${unless_promotion}} # after ${quorum_wait}

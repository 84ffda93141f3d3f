# Each replica restarts and catches up, then the primary restarts.
- [{action: signal, signal: term, target: "${each_replica}"}, {action: restart, target: "${each_replica}"}, {action: wait, duration: 500ms, trigger: caught-up}]
- {name: fault, action: signal, signal: term, target: primary}
- {name: restart, action: restart, target: primary}

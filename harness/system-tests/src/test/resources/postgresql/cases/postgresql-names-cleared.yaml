# Expected: about 500 lost, with the changed setting as the cause.
database: {type: postgresql}
load: {clients: 8, rate: 200, duration: 10s, on_timeout: close}
fault:
  type: sync-suspended
  at: 5s
  steps:
    - {name: relax, action: change-setting, target: primary, setting: synchronous_standby_names, value: '', duration: 3s}
    - {action: signal, signal: kill, target: replicas}
    - {action: wait, duration: 4s}
    - {name: fault, action: signal, signal: kill, target: primary}
    - {action: restart, target: replicas}

# Expected: loss. An operator switches semi-sync off, and the primary dies behind a stalled link.
database: {type: mariadb}
load: {clients: 4, rate: 100, duration: 10s, on_timeout: close}
fault:
  at: 6s
  steps:
    - {action: change-setting, target: databases, setting: rpl_semi_sync_master_enabled, value: "OFF"}
    - {action: link-stall, target: primary, peers: replicas}
    - {action: wait, duration: 2s}
    - {name: fault, action: signal, signal: kill, target: primary}

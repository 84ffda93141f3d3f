# The former primary restarts where only half of the workers reach it. Its file lacks read_only.
database: {configuration: source-flag-everywhere, settings: {rpl_semi_sync_source_timeout: 1000}}
failover: {toggle_semi_sync: true}
load: {clients: 4, rate: 100, duration: 4s, timeout: 2s, on_timeout: close}
fault:
  at: 3s
  steps:
    - {name: fault, action: link-stall, targets: [primary, odd-workers], peers: [peers, even-workers]}
    - {action: wait, duration: 300ms}
    - {action: signal, signal: kill, target: primary}
    - {action: wait, until: promotion}
    - {action: restart, target: primary}
    - {action: wait, duration: 8s}
    - {action: heal}

# lossmeter's side of compare.py.
database: {configuration: compared}
load: {clients: 4, rate: 100, duration: 10s, on_timeout: close}
fault:
  type: stall-then-kill
  at: 6s
  steps:
    - {action: link-stall, target: primary, peers: replicas}
    - {action: wait, duration: 3s}
    - {name: fault, action: signal, signal: kill, target: primary}

# Does MySQL semi-sync lose acknowledged writes under a tool like MHA? See docs/failover-tools.md.
faults: all
repeats: 1
settings:
  database.type: mysql # or mariadb
  failover: {tool: mha, detection_timeout: 6s, deadline: 20s}
  load: {clients: 16, rate: 200, duration: 10s, on_timeout: close}
  fault.count: 4

profiles:
  semi-sync:
    settings: {replication.mode: semi-sync}
  async-control:
    expect: loss
    settings: {replication.mode: async}

# Does PostgreSQL under repmgr and HAProxy lose acknowledged writes? See docs/failover-tools.md.
faults: all
repeats: 1
settings:
  database.type: postgresql
  failover: {tool: repmgr, detection_timeout: 6s, deadline: 20s}
  load: {clients: 16, rate: 300, duration: 10s, on_timeout: close}
  fault.count: 4

profiles:
  synchronous:
    settings: {replication.mode: semi-sync}
  async-control:
    expect: loss
    settings: {replication.mode: async}

# How often each preset exposes plain async, and whether safe semi-sync survives 300 rounds of it.
# The load is light and the timeouts are short, so that a round takes about half its default time.
seed: 1
repeats: 12
faults: all
settings:
  load: {clients: 10, rate: 1_000, duration: 5s, timeout: 2s}
  ledger.batch_interval: 50ms
  failover: {detection_timeout: 1500ms, deadline: 15s}

profiles:
  semi-sync:
    settings: {fault.count: 26}
  async:
    expect: loss
    settings: {fault.count: 5, replication.mode: async}

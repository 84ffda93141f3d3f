# How often each preset exposes plain async, and whether safe semi-sync survives 300 rounds of it.
# The load is light and the timeouts are short, so that a round takes about half its default time.
seed: 1
faults: all
settings:
  load: {clients: 20, rate: 2_000, duration: 10s, timeout: 2s}
  failover: {detection_timeout: 1s, deadline: 15s}
  fault.count: 25

profiles:
  semi-sync:
    repeats: 13
  async:
    expect: loss
    repeats: 2
    settings: {replication.mode: async}

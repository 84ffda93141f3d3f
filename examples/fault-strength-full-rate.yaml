# How often each preset exposes plain async under the night's load and the default timeouts.
seed: 1
repeats: 3
faults: all
settings:
  load: {clients: 400, rate: 60_000, duration: 20s}
profiles:
  async:
    expect: loss
    settings: {fault.count: 4, replication.mode: async}

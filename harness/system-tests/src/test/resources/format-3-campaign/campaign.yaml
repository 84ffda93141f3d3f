seed: 3
faults: [{type: replica-lag, varied: false, duration: 500ms}]
settings:
  load: {clients: 2, rate: 500, duration: 5s, timeout: 2s}
  failover: {detection_timeout: 1s}
profiles:
  safe: {settings: {fault.count: 2}}
  async: {faults: [{type: kill-9, varied: false}], settings: {replication.mode: async, fault.count: 2}}
  control: {expect: loss, settings: {replication.mode: async}}
  calibration: {faults: [kill-9], settings: {database.calibration_loss: 0.005}}

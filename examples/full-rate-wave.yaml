# 38 trials at a night's full rate, which sixteen 8-core machines run at once.
seed: 90210
faults: all
repeats: 3
max_reruns: 0
settings:
  load: {clients: 409, workers: 2, rate: 59_900, duration: 300s, client_skew: 0.9, key_skew: 1.09, keys: 611953}
profiles:
  safe: {}
  calibration:
    faults: [kill-9, pause]
    repeats: 1
    settings: {database.calibration_loss: 0.0001}

# Expected: loss. The isolated primary reports success for each commit whose wait is cancelled.
seed: 1
database: {type: postgresql}
load: {rate: 500, clients: 8, duration: 6s, timeout: 2s}
fault: {type: split-brain, at: 3s, duration: 6s}

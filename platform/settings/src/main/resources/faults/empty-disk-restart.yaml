# The primary returns with an empty disk before failure detection.
- {name: fault, action: signal, signal: kill, target: primary}
- {name: wipe, action: wipe, target: primary}
- {name: restart, action: restart, target: primary}

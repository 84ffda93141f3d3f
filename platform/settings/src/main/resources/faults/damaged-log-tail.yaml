# The primary loses power and the end of its log, and returns before failure detection.
- {name: fault, action: power-cut, target: primary}
- {name: damage, action: wipe, wipe: torn-tail, bytes: 65536, target: primary}
- {name: restart, action: restart, target: primary}

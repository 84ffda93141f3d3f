# The primary loses power and returns before failure detection.
- {name: fault, action: power-cut, target: primary}
- {name: restart, action: restart, target: primary}

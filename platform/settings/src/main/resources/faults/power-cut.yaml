# The primary goes silent and loses its unsynced bytes.
- {name: fault, action: power-cut, target: primary}
- {name: restart-primary, action: restart, target: "${required_replica}", trigger: promotion}

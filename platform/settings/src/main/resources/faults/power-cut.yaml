# The primary goes silent and loses its unsynced bytes.
- {name: fault, action: power-cut, target: primary}

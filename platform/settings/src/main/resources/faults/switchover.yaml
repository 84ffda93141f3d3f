# The failover manager replaces a healthy primary.
- {name: fault, action: switchover}
- {name: promotion, action: wait, until: promotion}

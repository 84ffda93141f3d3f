# The primary's site loses power. Its replicas return if no node is promoted, or if acks need them.
- {name: fault, action: power-cut, target: primary-site, auto_restart: false}
- {name: promotion, action: wait, until: promotion}
- {name: restart, action: restart, target: primary-site-standby${acks_await_replica:-, unless: promotion}}

# The primary's site loses power. It returns if no node is promoted, or if acks need its replicas.
- {name: fault, action: power-cut, target: primary-site, auto_restart: false}
- {name: promotion, action: wait, until: promotion}
- {name: restart, action: restart, target: "targets-of:fault"${acks_await_replica:-, unless: promotion}}

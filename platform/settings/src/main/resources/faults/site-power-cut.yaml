# The primary's site loses power. It returns after the promotion, which may need it as a replica.
- {name: fault, action: power-cut, target: primary-site, auto_restart: false}
- {name: promotion, action: wait, until: promotion}
- {name: restart, action: restart, target: "targets-of:fault"}

# SIGKILL. The page cache and the bytes already in sockets survive.
- {name: fault, action: signal, signal: kill, target: primary}
- {name: restart-primary, action: restart, target: "${required_replica}", trigger: promotion}

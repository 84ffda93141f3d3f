# Patroni reads synchronous_mode only directly under dcs.
scope: shop
bootstrap:
  dcs:
    ttl: 20
    loop_wait: 2
    retry_timeout: 5
    postgresql:
      synchronous_mode: true
      synchronous_mode_strict: true

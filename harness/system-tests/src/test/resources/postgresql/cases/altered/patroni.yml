scope: shop
bootstrap:
  dcs:
    synchronous_mode: true
    synchronous_mode_strict: true
    postgresql:
      parameters:
        synchronous_commit: "on"

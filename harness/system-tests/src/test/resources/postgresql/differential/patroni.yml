scope: shop
etcd3: {host: "127.0.0.1:@ETCD_CLIENT@"}
watchdog: {mode: "off"}
synchronous_mode_strict: true # misplaced
bootstrap:
  initdb: [no-locale, {encoding: UTF8}, {auth: trust}]
  dcs:
    ttl: 20
    loop_wait: 2
    retry_timeout: 5
    synchronous_mode: "true"
    synchronous-node-count: 2 # misspelt
    postgresql:
      parameters: &shared
        max_connections: 200
        wal_compression: on
        work_mem: 2MB
        synchronous_comit: local # misspelt
postgresql:
  authentication: {superuser: {username: postgres}, replication: {username: standby}}
  parameters:
    <<: *shared
    max_connections: 300 # ignored outside bootstrap.dcs
    work_mem: 3MB
    work_mem: "6MB" # repeated
    wal_sender_timeout: soon # invalid
    unix_socket_directories: ""
tags: {nosync: false, role: reporting}

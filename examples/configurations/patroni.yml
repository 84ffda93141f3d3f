# A production-style file. lossmeter overrides its addresses, paths, accounts and commands.
scope: payments
name: pg-a
log: {dir: /var/log/patroni}
restapi: {listen: "0.0.0.0:8008", connect_address: "pg-a.example:8008"}
etcd3:
  hosts: [etcd-a.example:2379, etcd-b.example:2379, etcd-c.example:2379]
bootstrap:
  dcs:
    ttl: 20
    loop_wait: 4
    retry_timeout: 8
    maximum_lag_on_failover: 65536
    synchronous_mode: true
    synchronous_mode_strict: true
    failsafe_mode: true
    postgresql:
      use_pg_rewind: true
      parameters:
        max_connections: 300
        wal_compression: "on"
        archive_mode: "on"
        archive_command: pgbackrest --stanza=payments archive-push %p
  initdb: [data-checksums]
postgresql:
  listen: 0.0.0.0:5432
  connect_address: pg-a.example:5432
  data_dir: /srv/postgresql/payments
  authentication:
    superuser: {username: postgres, password: example-superuser-secret}
    replication: {username: standby, password: example-standby-secret}
  callbacks: {on_role_change: /usr/local/bin/move-address}
  parameters:
    shared_buffers: 256MB
    wal_sender_timeout: 15s
    log_line_prefix: "%m [%p] %u@%d "
watchdog: {mode: required}
tags: {nofailover: false, nosync: false}

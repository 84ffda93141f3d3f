# Production-style server files. See docs/server-configuration.md.
# A yes needs persisted_settings and standby_names, or a capture. They are true of these files; see docs/capture.md for yours.
configurations:
  mysql:
    server: my.cnf
    persisted_settings: none
  postgresql:
    server: postgresql.conf
    persisted_settings: none
    standby_names: [db2, db3]
    nodes:
      database-3: {server: reporting-standby.conf}
  redis:
    server: redis.conf
  patroni:
    failover_tool: patroni.yml
    persisted_settings: none

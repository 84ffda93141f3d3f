# Production-style server files. See docs/server-configuration.md.
configurations:
  mysql:
    server: my.cnf
  postgresql:
    server: postgresql.conf
    nodes:
      database-3: {server: reporting-standby.conf}
  redis:
    server: redis.conf
  patroni:
    failover_tool: patroni.yml

configurations:
  mariadb-replica-flag-off: {server: mariadb-replica-flag-off.cnf}
  mysql-plugin-missing: {server: mysql-plugin-missing.cnf}
  mysql-short-timeout: {server: mysql-short-timeout.cnf}
  postgresql-no-standby-names: {server: postgresql-no-standby-names.conf}
  patroni-parameters-only: {failover_tool: patroni-parameters-only.yml}
  redis-snapshots-only: {server: redis-snapshots-only.conf}

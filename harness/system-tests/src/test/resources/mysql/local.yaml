configurations:
  mariadb-replica-flag-off: {server: mariadb-replica-flag-off.cnf}
  mysql-plugin-missing: {server: mysql-plugin-missing.cnf}
  source-flag-everywhere: {server: source-flag-everywhere.cnf}

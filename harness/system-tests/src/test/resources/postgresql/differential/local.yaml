configurations:
  builtin: {server: postgresql.conf}
  patroni: {failover_tool: patroni.yml}

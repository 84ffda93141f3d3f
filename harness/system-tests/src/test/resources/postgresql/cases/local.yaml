configurations:
  patroni-parameters-only: {failover_tool: patroni-parameters-only.yml}
  patroni-own-standby-names: {failover_tool: patroni-own-standby-names.yml}
  one-named-standby: {server: one-named-standby.conf}
  local-commit: {server: local-commit.conf}
  patroni-altered: {server: altered/postgresql.auto.conf, failover_tool: altered/patroni.yml}

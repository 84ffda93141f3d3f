# A Patroni cluster whose three hosts also run its etcd members. See docs/existing-clusters.md.
clusters:
  staging:
    nodes: [192.0.2.11:5432, 192.0.2.12:5432, 192.0.2.13:5432]
    user: lossmeter
    password_file: staging.password
    cleanup_hook: cleanup
    actions:
      signal: apply
      restart: apply
      link-stall: apply
      switchover: apply
      heal: heal
      restore: apply
hooks:
  apply: [./hook.sh, apply]
  heal: [./hook.sh, heal]
  cleanup: [./hook.sh, cleanup, 192.0.2.11, 192.0.2.12, 192.0.2.13]

#!/bin/sh
# Applies lossmeter's actions to a Patroni cluster, through ssh as root, systemd and nftables.
# Usage: hook.sh apply|heal, or hook.sh cleanup HOST... See docs/existing-clusters.md.
set -eu

list_hosts() {
  echo "$1" | tr , '\n' | sed 's/:[0-9]*$//'
}

# Runs a command on all of $hosts at once, and fails if it fails on any.
run_on_hosts() {
  echo "$hosts" | xargs -P 0 -I HOST ssh HOST "$1"
}

start_servers() {
  run_on_hosts 'systemctl start patroni'
  for host in $hosts; do
    until pg_isready --quiet --host "$host"; do sleep 0.2; done
  done
}

# Each step has its own chains, so that a heal ends only that step.
chain=step_$(echo "${LOSSMETER_STEP:-}" | cksum | cut -d ' ' -f 1)
create_chains="add table ip lossmeter
add chain ip lossmeter ${chain}_in { type filter hook input priority 0; }
add chain ip lossmeter ${chain}_out { type filter hook output priority 0; }"

stall_links() {
  peers=$(list_hosts "$LOSSMETER_PEER_ADDRESSES" | paste -s -d ,)
  inbound="add rule ip lossmeter ${chain}_in ip saddr { $peers } drop"
  outbound="add rule ip lossmeter ${chain}_out ip daddr { $peers } drop"
  case $LOSSMETER_DIRECTION in
    inbound) outbound= ;;
    outbound) inbound= ;;
  esac
  run_on_hosts "echo '$create_chains; $inbound; $outbound' | nft -f -"
}

hosts=$(list_hosts "${LOSSMETER_ADDRESSES:-}")
case $1:${LOSSMETER_ACTION:-}:${LOSSMETER_SIGNAL:-} in
  apply:signal:kill) run_on_hosts 'systemctl kill --signal=KILL patroni' ;;
  apply:signal:stop) run_on_hosts 'systemctl kill --signal=STOP patroni' ;;
  apply:signal:cont) run_on_hosts 'systemctl kill --signal=CONT patroni || true' ;;
  apply:signal:term) run_on_hosts 'systemctl stop patroni' ;;
  apply:link-stall:) stall_links ;;
  apply:switchover:) ssh "$(list_hosts "$LOSSMETER_PRIMARY_ADDRESS")" 'patronictl switchover --force' ;;
  # Patroni itself rewinds a former primary and makes it a replica.
  apply:restart: | apply:restore:) start_servers ;;
  heal:link-stall:)
    run_on_hosts "echo '$create_chains; flush chain ip lossmeter ${chain}_in; flush chain ip lossmeter ${chain}_out' | nft -f -"
    ;;
  cleanup::)
    shift
    hosts=$(printf '%s\n' "$@")
    run_on_hosts 'nft "add table ip lossmeter; delete table ip lossmeter"; systemctl kill --signal=CONT patroni || true'
    start_servers
    ;;
  *)
    echo "hook.sh cannot $1 the action ${LOSSMETER_ACTION:-}" >&2
    exit 1
    ;;
esac

#!/bin/sh
# Applies lossmeter's actions to a Patroni cluster, through ssh as root, systemd, nftables and its REST API.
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

find_primary() {
  for host in $hosts; do
    curl --silent --fail --output /dev/null "http://$host:8008/primary" && echo "$host" && return
  done
}

list_stuck_hosts() {
  status=$(curl --silent --fail "http://$primary:8008/patroni")
  for host in $hosts; do
    case $status in
      *"\"client_addr\": \"$host\""*) ;;
      *) echo "$host" ;;
    esac
  done
}

# Patroni rewinds a former primary, but can overlook a standby that no longer streams.
rebuild_stuck_standbys() {
  deadline=$(($(date +%s) + 20))
  while stuck_hosts=$(list_stuck_hosts) && [ -n "$stuck_hosts" ] && [ "$(date +%s)" -lt "$deadline" ]; do
    sleep 0.5
  done
  for host in $stuck_hosts; do
    member=$(ssh "$primary" 'patronictl list --format tsv' | awk -v host="$host" '$3 ~ "^" host "(:|$)" { print $1, $2 }')
    echo "$member" | ssh "$primary" 'xargs patronictl reinit --force'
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
primary=$(list_hosts "${LOSSMETER_PRIMARY_ADDRESS:-}")
case $1:${LOSSMETER_ACTION:-}:${LOSSMETER_SIGNAL:-} in
  apply:signal:kill) run_on_hosts 'systemctl kill --signal=KILL patroni' ;;
  apply:signal:stop) run_on_hosts 'systemctl kill --signal=STOP patroni' ;;
  apply:signal:cont) run_on_hosts 'systemctl kill --signal=CONT patroni || true' ;;
  apply:signal:term) run_on_hosts 'systemctl stop patroni' ;;
  apply:link-stall:) stall_links ;;
  apply:switchover:) ssh "$primary" 'patronictl switchover --force' ;;
  apply:restart:) start_servers ;;
  apply:restore:)
    start_servers
    rebuild_stuck_standbys
    ;;
  heal:link-stall:)
    run_on_hosts "echo '$create_chains; flush chain ip lossmeter ${chain}_in; flush chain ip lossmeter ${chain}_out' | nft -f -"
    ;;
  cleanup::)
    shift
    hosts=$(printf '%s\n' "$@")
    run_on_hosts 'nft "add table ip lossmeter; delete table ip lossmeter"; systemctl kill --signal=CONT patroni || true'
    start_servers
    until primary=$(find_primary); do sleep 0.5; done
    hosts=$(echo "$hosts" | grep -vxF "$primary")
    rebuild_stuck_standbys
    until stuck_hosts=$(list_stuck_hosts) && [ -z "$stuck_hosts" ]; do sleep 0.5; done
    start_servers
    ;;
  *)
    echo "hook.sh cannot $1 the action ${LOSSMETER_ACTION:-}" >&2
    exit 1
    ;;
esac

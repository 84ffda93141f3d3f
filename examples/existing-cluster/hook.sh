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

query_patroni() {
  curl --silent --fail --max-time 5 "http://$1:8008/$2"
}

find_primary() {
  for host in $primary $hosts; do
    query_patroni "$host" primary >/dev/null && echo "$host" && return
  done
}

resolve_host() {
  echo "$1"
  getent ahosts "$1" | cut -d ' ' -f 1
}

# Prints the cluster's and the member's name of host $1, which Patroni may know by another name or by its address.
find_member() {
  echo "$members" | while read -r cluster name address _; do
    resolve_host "${address%:*}" | grep -qxF "$(resolve_host "$1")" && echo "$cluster $name" && break
  done | grep . || { echo "patronictl lists no member on the host $1" >&2 && false; }
}

# Fails if the state is unknown, because a missing reply is no reason to delete a standby's data.
list_stuck_members() {
  members=$(ssh "$leader" 'patronictl list --format tsv') || return
  status=$(query_patroni "$leader" primary) || return
  for host in $hosts; do
    # A standby can stream from another one.
    status=$status$(query_patroni "$host" replica || true)
  done
  for host in $hosts; do
    [ "$host" != "$leader" ] || continue
    member=$(find_member "$host") || return
    case $status in
      *"\"application_name\": \"${member#* }\""*) ;;
      *) echo "$member" ;;
    esac
  done
}

# Patroni rewinds a former primary, but can overlook a standby that no longer streams.
# Rebuilds one at a time, once the leader and the stuck members have been the same for 20 s. Returns when all stream.
rebuild_stuck_standbys() {
  previous_state=
  rebuilt_member=
  while true; do
    if leader=$(find_primary) && stuck_members=$(list_stuck_members); then
      [ -n "$stuck_members" ] || return 0
      if [ "$leader $stuck_members" != "$previous_state" ]; then
        previous_state="$leader $stuck_members"
        deadline=$(($(date +%s) + 20))
      elif [ "$(date +%s)" -ge "$deadline" ] && ! echo "$stuck_members" | grep -qxF "$rebuilt_member"; then
        rebuilt_member=$(echo "$stuck_members" | head -n 1)
        echo "$rebuilt_member" | ssh "$leader" 'xargs patronictl reinit --force'
      fi
    else
      previous_state=
    fi
    sleep 0.5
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
    rebuild_stuck_standbys
    ;;
  *)
    echo "hook.sh cannot $1 the action ${LOSSMETER_ACTION:-}" >&2
    exit 1
    ;;
esac

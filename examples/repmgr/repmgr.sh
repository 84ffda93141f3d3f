#!/bin/sh
# Usage: repmgr.sh setup | start | rejoin. lossmeter runs it on each database node.
set -eu

write_configuration() {
  cat >repmgr.conf <<EOF
node_id = $LOSSMETER_NUMBER
node_name = '$LOSSMETER_NAME'
conninfo = 'host=$PGHOST port=$PGPORT user=$PGUSER dbname=$PGDATABASE connect_timeout=2'
data_directory = '$PGDATA'
passfile = '$PGPASSFILE'
service_start_command = 'lossmeter-server start'
service_stop_command = 'lossmeter-server stop'
service_restart_command = 'lossmeter-server restart'

# Replace the rest with the settings of your own repmgr.conf.
failover = 'automatic'
promote_command = 'repmgr -f repmgr.conf standby promote'
follow_command = 'repmgr -f repmgr.conf standby follow --upstream-node-id=%n'
monitor_interval_secs = 1
reconnect_attempts = 2
reconnect_interval = 1
EOF
}

register_standby() {
  repmgr -f repmgr.conf standby register --force --wait-sync=30 \
    --dbname="postgresql://$PGUSER@$LOSSMETER_PRIMARY/$PGDATABASE"
}

write_configuration
case $1 in
  setup)
    if [ "$PGHOST:$PGPORT" = "$LOSSMETER_PRIMARY" ]; then
      repmgr -f repmgr.conf primary register
    else
      register_standby
    fi
    ;;
  rejoin) register_standby ;;
  start)
    /usr/bin/python3 watchdog.py &
    # repmgrd exits if its server is still starting.
    until pg_isready --quiet; do sleep 0.2; done
    # It also exits, with code 6, if it starts while its upstream node is down.
    until repmgrd -f repmgr.conf --daemonize=false --no-pid-file; do
      [ $? = 6 ] || exit 1
      sleep 1
    done
    ;;
esac

#!/bin/sh
# Runs an HAProxy that sends each connection to a node whose watchdog.py reports a primary.
set -eu

cat >haproxy.cfg <<EOF
listen primary
  bind $LOSSMETER_HOST:$LOSSMETER_PORT
  mode tcp
  timeout connect 2s
  timeout client 30m
  timeout server 30m
  option httpchk GET /
  default-server check port 8008 inter 1s fall 3 rise 1 on-marked-down shutdown-sessions
EOF
for address in $(echo "$LOSSMETER_ADDRESSES" | tr , ' '); do
  echo "  server $address $address" >>haproxy.cfg
done
exec haproxy -db -f haproxy.cfg

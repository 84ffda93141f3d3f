# repmgr with HAProxy. On Debian 12, install postgresql-15, postgresql-15-repmgr, haproxy and python3-psycopg2.
binary_directories:
  postgresql: /usr/lib/postgresql/15/bin
failover_tools:
  repmgr:
    server_arguments: [--shared_preload_libraries=repmgr]
    setup: [sh, repmgr.sh, setup]
    start: [sh, repmgr.sh, start]
    rejoin: [sh, repmgr.sh, rejoin]
    router: [sh, haproxy.sh]
    files: [watchdog.py]
    version: [sh, -c, "repmgr --version && haproxy -v | head -1"]

# PostgreSQL under Patroni in strict synchronous mode, with etcd, behind HAProxy. See docs/patroni.md.
database: {type: postgresql, tls: true}
failover: {manager: patroni, detection_timeout: 20s} # Patroni's ttl
replication: {mode: semi-sync, fallback_timeout: never}
load: {clients: 16, rate: 300, duration: 10s}
fault: {type: one-way-partition}

# Verdicts against hand-started clusters

## Problem

The differential tests compare variables, so they cannot show what a dropped line would have done.
`benchmarks/hand-started/compare.py` starts three nodes from a file with the vendors' programs alone, cuts off the
replicas for 3 s, kills the primary, and compares the verdict and the mode (on Redis the ack point) with lossmeter's.
Its one client is slower than lossmeter's four, so counts are not compared. Redis clients use `WAIT 1`.

## Public files

Chosen before any was tried, transcribed without most comments, and rendered with loopback addresses and our own
values for the templates' variables. Vitess's fragments got a `[mysqld]` header. The servers were MySQL 9.6,
MariaDB 10.11, PostgreSQL 18, Patroni 3.0 and Redis 8.8. All 15 ran at the first try. The cells are lost writes.

| Server | Repository | Path | By hand | lossmeter |
|---|---|---|--:|--:|
| MySQL | vitessio/vitess | config/mycnf/mysql90.cnf | 39 | 366 |
| MySQL | apecloud/kubeblocks-addons | addons/mysql/config/mysql8.0-config.tpl | 42 (a) | 322 |
| MariaDB | vitessio/vitess | config/mycnf/mariadb10.cnf | 42 | 352 |
| MariaDB | bitnami/charts | bitnami/mariadb/values.yaml | 43 | 336 |
| MariaDB | openstack/trove | trove/templates/mysql/config.template | 43 | 330 |
| MariaDB | wikimedia/puppet | modules/profile/templates/mariadb/mysqld_config/db_inventory.my.cnf.erb | all (b) | 348 |
| PostgreSQL | sclorg/postgresql-container | src/root/usr/share/container-scripts/postgresql/openshift-custom-postgresql-replication.conf.template | 41 | 342 |
| PostgreSQL | openstreetmap/chef | cookbooks/postgresql/templates/default/postgresql.conf.erb | 42 (a) | 376 |
| Patroni | canonical/postgresql-operator | templates/patroni.yml.j2 | 0 | 0 |
| Patroni | elchinoo/pg_ha | ansible/patroni/templates/patroni.yaml.tf | 37 | 401 |
| Redis | geerlingguy/ansible-role-redis | templates/redis.conf.j2 | 0 | 0 |
| Redis | openstack/kolla-ansible | ansible/roles/redis/templates/redis.conf.j2 | 0 | 0 |
| Redis | apecloud/kubeblocks-addons | addons/redis/config/redis7-config.tpl | 0 | 0 |
| Sentinel | openstack/kolla-ansible | ansible/roles/redis/templates/redis-sentinel.conf.j2 | 0 | 0 |
| Sentinel | bitnami/charts | bitnami/redis/templates/configmap.yaml | 0 | 0 |

(a) At first the hand-started server refused an authentication plug-in or a locale that is not installed, both of
which lossmeter replaces and lists. The check now drops them too.
(b) Its filter excludes the check's schema. lossmeter now refuses that, and counts 320 with `schema: zarcillo`.

## Broken files

Nine of the ten in `benchmarks/hand-started/broken` agreed at the first try of lossmeter, and ten do now.
`binlog_do_db = shop,billing` replicates nothing (47 of 47 lost), yet got `zero_loss`, because filters were dropped.

| Option | Result |
|---|---|
| Pass the filters on | Every `*_do_db` excludes lossmeter's own schema. |
| List them as a change | The false `zero_loss` stays. |
| Refuse every filter | Correct files need editing, and a mistake in the filter is not found. |
| Ask for the applications' `schema`, and refuse if a filter excludes any of it | Chosen. |

These were compared by reasoning. The same kind, a dropped line or a lenient reader that repairs the cluster:

- With `rename-command CONFIG ""`, hand-started Sentinels promoted no replica in 60 s. It is now refused, as is an
  `init_connect` that changes replication. An `init_file` is still only listed.
- Redis exits on a byte order mark. lossmeter's reader skipped it, and also ended a line at a lone CR.
- A Patroni node whose WAL was deleted was copied, and both rounds were `zero_loss`. It is now an anomaly.

One listed change matters: with `rpl_semi_sync_source_enabled` and a long timeout on every node, hand-started MySQL
replicas had applied none of 15 acknowledged writes, because the applier waits for a replica of its own. lossmeter
switches the flag off on replicas. The check does so after the kill, and the writes are then applied from the relay log.

## Isolation

Six files, one for each stack, pointed paths, commands and hosts at marker files and loopback listeners. None was
touched. Two secrets reached the recording, because their names did not look like one: `loose_s3_access_key` and a
Patroni tag. A longer list of names would miss the next, so text values that no server reads are dropped.

## Hooks

On an attached PostgreSQL cluster, `expect: lag` missed a paused replay, because attached SQL clusters reported no
positions. They now report the applied LSN or the number of GTIDs. Hooks that did nothing gave `fault_missed` for
`lag` and `no_primary` for `promotion`.

## A relay that closed new connections

`epoll_ctl` failed with ENOENT in Patroni trials. The first guess, a client that closes before the relay has connected,
did not reproduce it. Netty dispatches a batch of events by descriptor number, so a socket that is accepted under the
number of one closed earlier in the batch gets that one's hang-up, and is removed from epoll. `RelayTest` forces this
order and gave the same stack trace. Listeners now register a socket after the batch.

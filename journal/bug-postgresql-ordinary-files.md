# Two ordinary PostgreSQL inputs were refused

Found by an independent tester (a model) of the server files.

| Input | Cause | Fix |
|---|---|---|
| A data directory that the user cannot read | It may hide `postgresql.auto.conf` | It runs as on a machine without that directory, and the report lists the file as changed from `unreadable` to `empty` |
| Patroni's `postgres0.yml` to `postgres2.yml` | Any `replicatefrom` counted as a cascade, but this one names no member | The tag is dropped if every node has a name of its own and none matches |

**Cost.** A value of `ALTER SYSTEM` in an unreadable directory does not run unless a copy is listed. A shared file with
`replicatefrom` is still refused, because it does not show the members' names.

**Tests.** `ConfigurationInspectorTest.reportsAnUnreadableFileOfTheDataDirectory` and `acceptsAnUpstreamTagThatNamesNoMember`.

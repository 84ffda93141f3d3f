# Two ordinary PostgreSQL inputs were refused

Found by an independent tester (a model) of the server files.

| Input | Cause | Fix |
|---|---|---|
| A data directory that the user cannot read | It may hide `postgresql.auto.conf` | Still refused. The message asks for a copy or an empty file |
| Patroni's `postgres0.yml` to `postgres2.yml` | Any `replicatefrom` counted as a cascade, but this one names no member | The tag is dropped if every node has a name of its own and none matches |

**Undone.** Running without the unreadable file gave an independent tester (a model) a false `zero_loss`, because it held
`synchronous_commit = 'local'`. Another one (a model) got the same behind a closed parent directory, which counted as a missing
data directory. That is now refused too.

**Cost.** A shared file with
`replicatefrom` is still refused, because it does not show the members' names.

**Tests.** `ConfigurationInspectorTest.refusesAnUnreadableFileOfTheDataDirectory` and `acceptsAnUpstreamTagThatNamesNoMember`.

# Two ordinary PostgreSQL inputs were refused

Found by independent testers (models) of the server files.

## A data directory that the user cannot read

A normal user cannot enter the `data_directory` of Debian's stock `postgresql.conf`, which may hide `postgresql.auto.conf`.

| Option | Result |
|---|---|
| Run without the file, as 0.2.0 did | Two testers got a false `zero_loss`, because it held `synchronous_commit = 'local'` |
| Refuse | Refuses an input that 0.2.0 ran |
| Run, and record the file as unread | Chosen |

The run starts with a warning, and the report names the file. A loss is reported for the files that were read. A round without one
is inconclusive (`unread_configuration`), because no evidence shows what the user's server runs. The plan carries the file's name,
because the directory may be only on the machine that inspected the files. Patroni's `postgresql.base.conf` is treated alike.

As `nobody`, the stock file lost 843 writes, and with a synchronous standby it was inconclusive. As root, that gave `zero_loss`.

**Cost.** `zero_loss` needs a copy of the file, or an empty one.

## A replicatefrom tag that names no member

Patroni's example `postgres2.yml` has one, and any such tag counted as a cascade. The tag is dropped if every node has a name of
its own and none matches. A shared file hides the members' names, so there it is dropped unless a cascade would lower the number
of standbys that Patroni awaits. `postgres2.yml` alone now runs, and lost 2,410 writes.

**Cost.** A shared file with that tag is refused in a synchronous mode that is not strict, or awaits several standbys.

**Tests.** `ConfigurationInspectorTest`: `recordsAnUnreadableFileOfTheDataDirectory`, `acceptsAnUpstreamTagThatNamesNoMember` and
`acceptsAnUpstreamTagInASharedFileUnlessACascadeCanWeakenCommits`, and `EvidenceRulesTest.unreadServerFileRulesOutZeroLoss`.
The first, third and fourth were seen to fail without the fix.

An independent checker (a model) found that no test led from the unreadable file to the verdict.
`PostgresqlCasesTest.unreadableAlterSystemFileRulesOutZeroLoss` does. It got `zero_loss` with that link removed from `ServerInspection`.

# A data directory without an absolute path was ignored

Found as a lead by a model, and reproduced by a developer (a model) in the inspection of the files, which runs the servers' programs.

**Symptom.** `postgresql.auto.conf`, `postgresql.base.conf` or `mysqld-auto.cnf` made commits asynchronous. The file was neither read
nor marked as unread, so the trial was planned as semi-sync.

**Cause.** Only an absolute `data_dir`, `config_dir`, `data_directory` or `datadir` was searched.

**Fix.** `mysqld` resolves a relative or missing `datadir` itself. The others are relative to a working directory that no file states,
so they are resolved against the listed files' directories.

**Cost.** A call of `mysqld --help` (32 ms in one measurement) for each search. If the program's default data directory exists and is
unreadable, `zero_loss` needs a copy or an empty file, as with a stated `datadir`.

**Tests.** `ConfigurationInspectorTest.resolvesARelativeDataDirectoryAgainstTheListedFile` and
`MysqlInspectionTest.findsPersistedVariablesWithoutAnAbsoluteDataDirectory` failed without the fix.

**Open** as `unlocated-data-directory`: another working directory, a command line or another build's default selects the directory.
Such files look like copies from another machine, so marking them as unread would deny `zero_loss` to every such copy.

## No fix is possible for the remainder

A developer (a model) ran `postgres -C synchronous_commit --config-file=a.conf -D DIRECTORY` with one `a.conf` and two directories.
It printed `on` for one, and `off` for the other, which had a `postgresql.auto.conf`. Users of those two servers who copy `a.conf` to a
test machine give lossmeter identical inputs, so they get the same answer. `zero_loss` is false for the second. A refusal or an
inconclusive verdict denies the first the documented use of a copied file. `mysqld --datadir` is the same case.

Searching the disk would find other servers' directories. Searching running processes would help only on the server's own machine,
with its user's privileges, and would make a plan depend on whether the server is up. Only the user has the missing input, and supplies
it by listing the file.

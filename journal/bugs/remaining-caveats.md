# The manual's remaining caveats

**Found by** a reading of the manual (by a model). These are the caveats that no other entry covers.

| Caveat | Result |
|---|---|
| A secret in `database.settings` is recorded | Refuted for `requirepass`, `masterauth`, `report_password`, `ssl_passphrase_command` and `primary_conninfo`. A dry run refused each |
| A trial's processes send their token unencrypted | Open, and no fix was tried. `RpcTest.tokenIsUnreadableOnTheNetwork` is expected to fail |
| Reading an existing cluster's Patroni settings needs `pg_read_file` | Open, without a test. The fix would read Patroni's REST API, as `capture` does |
| Probe data stays on an existing cluster after any verdict but `zero_loss` | Open, without a test. It is kept as evidence, but no command deletes it |
| The history of a system-versioned table is not copied | No wrong count: the restore fails, as `UserTableCopierTest` shows |
| `campaign` exits with 0 on `not_yet` | The documented exit code gives the verdict, and scripts rely on it. `--require yes` gates on the answer |
| No primary, a failed node lookup behind a pooler, a fence that drops packets, a failback without polls | By reading, each only widens the bounds or withholds an answer |

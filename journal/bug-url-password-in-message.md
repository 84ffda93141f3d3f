# An error printed a connection URL's password

Found by an independent tester (a model) of existing clusters.

**Symptom.** `redis://probe:PASSWORD@host:port` in `nodes` or `endpoints` was quoted whole.

**Cause.** `Value.createMismatch` quotes every rejected value. `probe:PASSWORD@host:port` even passed as a host name.

**Fix.** For every YAML value, it omits text that contains `@`, `://` or a password parameter. A host with `@` or `=` is rejected.

**Cost.** Such a message gives only the file, line and name.

**Test.** All 7 cases of `LocalConfigurationTest.errorQuotesNoPasswordOfAConnectionString` failed without the fix.

# An error printed a connection URL's password

Found by an independent tester (a model) of existing clusters.

**Symptom.** `redis://probe:PASSWORD@host:port` in `nodes` or `endpoints` was quoted whole.

**Cause.** `Value.createMismatch` quotes every rejected value. `probe:PASSWORD@host:port` even passed as a host name.

**Fix.** For every YAML value, it omits text that contains `@`, `://` or a password parameter. A host with `@` or `=` is rejected.

**Cost.** Such a message gives only the file, line and name.

**Test.** All 7 cases of `LocalConfigurationTest.errorQuotesNoPasswordOfAConnectionString` failed without the fix.

## Keys, `.pgpass` lines and `cleanup_hook`

A later check (by a model) found passwords in the errors for a URL as a key of `endpoints`, a `.pgpass` line in `nodes`, and a command line as `cleanup_hook`.
The pattern now also covers keys, the list of a cluster's endpoints and `.pgpass` lines. A line with a numeric password no longer passes as `host:port`.
An unknown `cleanup_hook` is never quoted. **Cost:** an error under a key with `@` gives only the file and line.
All 6 cases of `errorQuotesNoPasswordOfAMisplacedValue`, and `unknownEndpointErrorListsNoPassword`, failed without the fix.

## A bare password

A reading of the code (by a model) found that `PASSWORD` or `user:PASSWORD` in `nodes` matched no pattern. No pattern can tell it from
a host without a port, so a rejected address is never quoted. **Cost:** a mistyped address is identified by its line alone.
Four new cases of `errorQuotesNoPasswordOfAMisplacedValue` failed without the fix.

# The attempt's token controlled Patroni

Found by a reading of the journal (by a model).

**Symptom.** `PATCH /config` with `database.token` returned 200. The dynamic configuration can name commands, which run as the
servers' user.

**Cause.** The token, which is also the SQL password, was the REST API's password. Its role also owns the database that Patroni
queries as the superuser, and so could set that session's `search_path`; this second way was found by reading, and not exercised.

**Fix.** The API has a random password of its own in the attempt's plan. The superuser's `search_path` is fixed for the role.

**Cost.** The token no longer starts a switchover on a held cluster.

**Test.** `PatroniAccessTest`.

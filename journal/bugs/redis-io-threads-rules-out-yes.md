# `io-threads` ruled out a `yes` on Redis 8.8

**Finder.** An independent tester (a model) of the connectors, on `779ac274`.

**Symptom.** A healthy cluster got `not_yet` because of `master_client_io_thread`.

**Cause.** That field is 0 with one thread, so it was missing from the harmless ones.

**Fix.** It is listed as harmless.

**Test.** `CapturedFactsTest.threadThatServesThePrimaryIsHarmless`.

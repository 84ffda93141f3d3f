# A digest misses a computed path and a system package

**Found by** a review of the manual's caveats (by a model). The files that a script names are [covered](application-script-not-in-version.md).

**Symptom.** An application or failover tool reads `pool-$(date +%a).conf`, or a driver is upgraded. The digest stays, so clean rounds from before and after are pooled.

**Why no fix is possible.** Which files a program will read is undecidable before it runs, and its behavior can also depend on the environment, the network or the database. Tracing the files that it did open gives no version
either: the set differs between trials of one program, because a failover loads error paths, and it includes `/proc`, temporary files and each machine's own libraries. Equal programs would then never pool, which is
[the opposite bug](application-output-changes-version.md). Only the user knows which inputs matter. A tool has `files` and `version` for them, and an application has its arguments.

**Result.** The stated limit `undeclared-program-input`.

**Test.** `LocalConfigurationTest.applicationsDigestCannotFollowAComputedPath`.

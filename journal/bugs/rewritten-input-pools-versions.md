# A rewritten configuration dropped out of an application's version

**Found by** an independent tester (a model) of the [fix for outputs](application-output-changes-version.md), which caused it. It was in no release.

**Symptom.** A start script put the addresses into `payments.conf` with `sed -i`. From the second trial after each edit, a safe and an unsafe configuration had the same digest, so the unsafe one inherited clean rounds.

**Cause.** A file that the program writes was omitted as a whole, although the program can read it too. So were the files that it names. An edit within 5 s after a run was taken for the program's write.

**Fix.** The marker keeps the digest that the file had before the program first changed it, and the version uses that. Only a file that was missing or empty is omitted. Each running program has its own lease and
releases it at its exit, and the marker stores the last size and time, so any later change is an edit. One or two changes of the user's file under load count as an edit too. Templates such as `pool.conf.tmpl` are now inputs,
because the file that is generated from them is an output.

**Rejected.** Treating every file that exists as an input: addresses differ in each trial, so such an application would never pool. Observing reads needs `ptrace` or root.

**Limit.** An edit while trials run can still look like the program's write. The manual forbids it.

**Cost.** The marker is a directory. Editing a true output between trials starts a new version, unless the file is left empty or deleted.

**Tests.** In `LocalConfigurationTest`: `rewrittenFileHasTheVersionOfItsLastEdit`, `editOfARewrittenFileUnderLoadChangesTheVersion` and `applicationsDigestFollowsTheSourcesOfAWrittenFile`.

# A file's name decided whether it was part of an application's version

**Found by** independent testers (models) of three earlier fixes: for [scripts](application-script-not-in-version.md), [outputs](application-output-changes-version.md) and [templates](template-name-pools-versions.md).

**Symptom.** A script read `pool-template`, `.pgopts`, `pool.txt` or `history.json`. After an edit from `synchronous_commit=on` to `off`, the digest was the same, so the unsafe version inherited clean rounds.
Conversely, an existing output that the program truncated at its start, and wrote once under load, gave each trial a new version.

**Cause.** A file was an input only if its extension was on one list and its name not on another, so an unknown name selected the permissive case. The single write was taken for the user's edit.

**Fix.** Every file that a word or a quoted text names is an input until the worker has seen the program write it. The worker therefore observes all such names, and finds the missing ones by listing a directory when it changes.
A name now matters only for a file that the program has written. A log's former content is dropped, and a generated configuration counts again after a trial that leaves it unchanged.
Once the program's start has cut a file to a prefix of its content, later changes are the program's.

**Rejected.** Access times would show reads, but many mounts do not keep them, and the digest of a parallel trial reads the file too.

**Cost.** An application that names further files has a new digest once. An old log counts until the program first writes it, so the trials before that have a version of their own.
A file without a configuration's extension that the user creates while a trial runs stays out of the version until its next edit; the manual forbids edits during trials.

**Not changed.** A failover tool runs on several machines and its outputs are not observed, so names still select the files that its scripts name by an absolute path. Its entry has `files` for the others.

**Tests.** In `LocalConfigurationTest`: `applicationsDigestFollowsAnInputOfAnyName` and `outputThatIsTruncatedAndWrittenOnceKeepsItsVersion`.

# A file that the application writes changed its version in every trial

**Found by** an independent tester (a model) of the fixes for applications.

**Symptom.** With `--ack-file=acks.txt`, or `open("acks.json", "a")` in the script, no two trials pooled.

**Cause.** The [wider digest](application-script-not-in-version.md) took every file for input, except under five extensions.

**Fix, in part.** A text, CSV, JSON or XML file is also output if a word of its name says so. An output of any other name remains a known issue. Omitting all such files,
as 0.4.0 did, would pool the rounds of an edited configuration and so allow a false `yes`, which is worse. A complete fix must observe which files the program writes; it was not tried.

**Cost.** An input file with such a name is not part of an application's version, nor of a tool's if only a script names it.

**Tests.** `LocalConfigurationTest.applicationsDigestFollowsItsInputAndNotItsOutput`, and `applicationsDigestOmitsAnOutputOfAnyName` for the known issue.

# A file that the application writes changed its version in every trial

**Found by** an independent tester (a model) of the fixes for applications.

**Symptom.** With `--ack-file=acks.txt`, or `open("acks.json", "a")` in the script, no two trials pooled.

**Cause.** The [wider digest](application-script-not-in-version.md) took every file for input, except under five extensions.

**First fix.** A text, CSV, JSON or XML file is also output if a word of its name says so. That left outputs of any other name. Omitting all such files,
as 0.4.0 did, would pool the rounds of an edited configuration and so allow a false `yes`, which is worse.

**Fix.** While the program runs, its worker polls the size and time of each named file that is no program. One that is created, changes at the program's start or exit, or changes three times is an output.
The digest is needed at set-up, so the result must outlast the trial: it is a marker beside the output. An edit between runs, or a run that
leaves the file unchanged, makes it an input again, so a wrong guess does not last. The first marker [dropped the user's content from the version](rewritten-input-pools-versions.md).

**Rejected.** `/proc/PID/fd` misses a program that opens its file for each line. An overlay mount needs root. Extended attributes are missing on some file systems, and a local agent's directory does not outlast its run.

**Cost.** A marker in the user's directory. An output that exists before the first trial gives the trials that start before its first change a version of their own. An input with an output's name is not part of the version.

**Tests.** `LocalConfigurationTest.applicationsDigestOmitsAnOutputOfAnyName` and `existingFileIsAnOutputOnlyIfItKeepsChangingUnderLoad`, and `ApplicationProcessTest.fileThatTheProgramWritesKeepsItsVersion`.

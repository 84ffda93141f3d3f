# An edited application or failover tool inherited its predecessor's rounds

**Found by** an independent tester (a model) of applications and failover tools. The manual stated the gap for tools.

**Symptom.** Between two campaigns, the script of `[python3, payments]` gained `SET synchronous_commit = local`. Both had the same digest, and
`report` pooled them.

**Cause.** The digest covered an argument's file only if it was executable or had one of nine extensions. It came from the controller's machine,
although the program runs on that of `worker-1`. For applications and tools alike, it omitted the files that a script or an `sh -c` command reads.

**Fix.** Every file that an argument names counts, unless its extension marks it as output. The agent of `worker-1` computes the files' digests.
`ProgramFiles` also follows each word of a command or script that names an executable, a script, a module or a configuration file. A digest of the
whole directory was rejected, because that directory usually holds the results too. No scan can find a path that a program computes at run time, or a
package that it loads from the system's directories.

**Cost.** A program with such files has a new digest, so its earlier clean rounds do not pool with new ones. An output file that is an argument needs
one of five extensions.

**Tests.** `LocalConfigurationTest.applicationsDigestFollowsItsInputAndNotItsOutput`, `ServerInspectionTest` and
`CommandToolTest.digestCoversTheFilesThatAScriptNames`.

# A configuration that was generated from a template pooled different versions

**Found by** an independent tester (a model) of the [observed outputs](application-output-changes-version.md).

**Symptom.** A script generated `payments.conf` from `payments.conf.default`. The template had `synchronous_commit=on` in one trial and `off` in the next, and both had the same digest.

**Cause.** The generated file is an output, and a file that a script names is an input only if its extension is listed.

**Fix.** A configuration's extension may be followed by any suffix. A name without a listed extension was still missed, until [every named file counted](unrecognized-input-name.md).

**Test.** `LocalConfigurationTest.applicationsDigestFollowsTheSourcesOfAWrittenFile`.

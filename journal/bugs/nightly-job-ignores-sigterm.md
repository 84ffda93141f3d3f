# SIGTERM ended the nightly job, but not its campaign

**Finder.** An independent tester (a model) of the operator's tools, on `779ac274`.

**Symptom.** The job exited at once, its campaign ran on as an orphan, and a retry was refused because the directory was locked.

**Cause.** The shell ran the campaign in the foreground, and passed no signal on.

**Fix.** The job forwards SIGTERM, SIGINT and SIGHUP as SIGTERM, and waits for the campaign's end.

**Test.** `NightlyJobTest.sigtermEndsTheCampaignBeforeTheJob`.

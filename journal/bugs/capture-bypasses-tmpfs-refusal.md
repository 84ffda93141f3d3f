# A capture switched off the refusal of data on a tmpfs

**Found by** an independent tester (a model) of the real servers.

**Symptom.** PostgreSQL files with `data_directory` in `/dev/shm` were refused. With a capture beside them, `cluster-power-cut` got `yes`.

**Cause.** The capture replaced the files, and omitted every path.

**Fix.** The files stay, with all their checks. Each capturer also tests its server's data paths, and records only the setting's name.

**Cost.** Files that were ignored beside a capture can now be refused.

**Test.** The PostgreSQL adapter's `CapturedFactsTest.dataOnATmpfsIsRefusedInTheFilesAndInTheCapture`. The MySQL and Redis tests of that name have a case each.

# A MySQL primary that restarts without its semi-sync plug-in got a yes

**Found by** an independent tester (a model) of the rewritten capture.

**Symptom.** `plugin_load_add` was removed from a file with `loose_` options. The restarted primary was async, and the capture gave `yes`.

**Cause.** Every loaded plug-in was assumed to come from `INSTALL PLUGIN`.

**Fix.** A `yes` needs evidence: the files load the library, they have an option without which the server would not start, or the capture found the library in `mysql.plugin`.

**Cost.** After `INSTALL PLUGIN`, files without such an option need `SELECT` on `mysql.plugin` for the capture, or `plugin_load_add` in a second file. We found no way to tell the two kinds of plug-in apart with `REPLICATION CLIENT` alone.

**Test.** The MySQL adapter's `CapturedFactsTest.pluginThatIsNeitherListedNorInstalledRulesOutAYes`.

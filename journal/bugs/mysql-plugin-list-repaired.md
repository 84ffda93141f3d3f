# Isolation repaired a plug-in list that leaves MySQL async

**Found by** an independent tester (a model) of the connectors.

**Symptom.** With `plugin-load = "audit_log.so;semisync_source.so;semisync_replica.so"` and `loose-` flags, a Community server has no
semi-sync. The trial ran with it, and said `zero_loss`.

**Cause.** MySQL abandons a list at the first entry that it cannot load, and isolation removed that entry. On MySQL 9.6, a repeated
plug-in, a wrong plug-in name and a component's library end the list as a missing file does.

**Fix.** `PluginLists` refuses such an entry before a semi-sync one, without loading it. Running the trial async was rejected,
because the user's servers may have the library.

A `plugin_dir` without the semi-sync libraries was repaired likewise, and is refused.

A `plugin_dir` that does not exist on this machine may be a typing error, or right on the user's. A server exits for a semi-sync
option without `loose-` if it lacks the plug-in, so such an option shows that the directory is right, and the line is dropped.
Otherwise it is refused. Both new rows of the test failed before that. `basedir` stays an identity: it names the installation, which
`binary_directories` replaces.

**Cost.** A file with only `loose-` flags and another machine's `plugin_dir` needs an empty `plugin_dir` in a second file.

**Tests.** `MysqlInspectionTest`: `unusableFileIsRefusedWithoutStartingAServer`, `pluginDirectoryWithoutTheSemiSyncLibrariesIsRefused`.

# Isolation repaired a plug-in list that leaves MySQL async

**Found by** an independent tester (a model) of the connectors.

**Symptom.** With `plugin-load = "audit_log.so;semisync_source.so;semisync_replica.so"` and `loose-` flags, a Community server has no
semi-sync. The trial ran with it, and said `zero_loss`.

**Cause.** MySQL abandons a list at the first entry that it cannot load, and isolation removed that entry. On MySQL 9.6, a repeated
plug-in, a wrong plug-in name and a component's library end the list as a missing file does.

**Fix.** `PluginLists` refuses such an entry before a semi-sync one, without loading it. Running the trial async was rejected,
because the user's servers may have the library.

A `plugin_dir` without the semi-sync libraries was repaired likewise, and is refused.

**Limit.** A `plugin_dir` that does not exist on this machine is still dropped, because it may be right on the user's.

**Tests.** `MysqlInspectionTest`: `unusableFileIsRefusedWithoutStartingAServer`, `pluginDirectoryWithoutTheSemiSyncLibrariesIsRefused`.

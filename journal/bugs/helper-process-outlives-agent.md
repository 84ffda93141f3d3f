# A helper process outlived the agent

**Found by** `LocalCampaignTest.locksOutputAndLeavesNothingAfterCtrlC`, which failed once at a load average above 100: a child
process was alive after the command's exit. The failure did not name the program. A reading of the code (by a model) found two
processes that can do this, and both were reproduced. Which of them failed that run is unknown.

**Causes.**

- The dump of the class archive had only a parent-death signal, and nothing waited for its exit. It runs under `nice`, so on a busy
  machine it can exit after the command.
- The test stops one child, which can be the orphan watchdog. The agent waited for that stopped shell until it was itself killed,
  after 60 s, and the shell stayed.

**Fix.** At shutdown the agent kills the dump and waits up to 30 s for its exit. It continues a stopped watchdog. A shutdown now
includes the dump's exit.

**Tests.** `LauncherTest.waitsForTheExitOfTheClassArchiveDump`, `OrphanWatchdogTest.closeContinuesAStoppedWatchdog`.

# A kill of all of an agent's processes left a disk image frozen

Suspected by an independent tester (a model), and reproduced by a developer (a model).

**Symptom.** SIGKILL of a PostgreSQL trial's whole process tree during `disk-stall` left a server process in state D and its loop
device attached. A kill of the agent's cgroup reaches the same processes.

**Cause.** Only the shell that holds the mount thawed the image. A freeze outlives every process and mount.

**Fix.** An agent that starts or cleans up a node first looks for a loop device of its image. It mounts that device again, which
reaches the frozen filesystem, and thaws it. An agent on the killed trial's data directory ended the process and freed the device.

**Open** as `kill-leaves-image-frozen`. Until that agent starts, no process is left that could thaw the image.

**Cost.** One more `losetup` for an existing image.

**Test.** `ServerDirectoryTest.laterAgentThawsAnImageWhoseHolderWasKilled`, seen failing without the thaw.

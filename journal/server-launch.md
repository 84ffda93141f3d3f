# Running real servers: user, directories and disk faults

## Problem

PostgreSQL refuses to run as root, yet disk faults need root, and root's output directory is often below a parent with
mode 0700. The built-in database's power cut relies on our storage layer, which a real server does not use. The calls that
can replace it, `EXT4_IOC_SHUTDOWN` and `FIFREEZE`, stop any filesystem that receives them, including the host's.

## Private parent directories

Only the last option was built. The others were rejected by reasoning.

| Option | Objection |
|---|---|
| Add `o+x` to the parents | Opens the user's home directory. |
| Keep server data in `/tmp` | Measures another disk than the one that the user chose. |
| Give the server `CAP_DAC_READ_SEARCH` | It could read every file on the machine. |
| Bind-mount the directory in a private namespace | Needs `CAP_SYS_ADMIN`, so it is done only when a parent is closed. |

The mount point is the outermost closed parent. The server could not use anything below it, so the mount hides nothing
from it, and no directory has to be created elsewhere.

## Unmounting

A mount in the agent's namespace would survive a SIGKILL of the agent, and a frozen one would leave writers that cannot
be killed. Each image is therefore mounted in a namespace that a small shell holds until its standard input ends. The shell
then thaws the filesystem and exits. The agent reaches the files through `/proc/PID/root`.

Checked once on real processes: SIGKILL of the agent and the coordinator during a PostgreSQL `disk-stall`, below a 0700
directory. Five seconds later, none of the three loop devices and none of the server processes remained. Three 56-byte
System V segments did remain, since only a live agent removes those.

## Verifying the target

Checking a path and then running `fsfreeze` on it leaves a gap in which an unmount would redirect the request. `DiskImage`
opens the directory, checks the descriptor's device against the loop device's backing file, and sends the ioctl to that
descriptor. This costs a dependency on JNA.

## Evidence that the power cut discards data

A file that is synced and then appended to returns with only the synced bytes (`ServerDirectoryTest`). Under
`cluster-power-cut`, PostgreSQL 18.6 with `fsync=off` lost 11,190 of 13,677 acknowledged writes.

`remote_write` should lose writes in that fault too, but lost none in four trials. See bugs/power-cut-keeps-submitted-writes.md.

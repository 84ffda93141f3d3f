# Power cut emulation

## Problem

SIGKILL leaves the page cache intact, so it cannot expose a database that acknowledges before
fsync. An emulated power cut must remove unsynced bytes, without root. It must never remove a synced
byte, because that would report a loss that the database did not cause.

## Options

Only the last one was built for the built-in database and the ledger. The others were rejected by
reasoning.

| Option | Assessment |
|---|---|
| Device mapper, or a file system image that is shut down | Faithful, but needs root. |
| FUSE file system | Needs `/dev/fuse`, and adds context switches to every write that is measured. |
| Keep unsynced bytes in the process | Makes SIGKILL and a power cut the same fault. |
| Send each synced length to the agent | Needs a round trip before every acknowledgement; otherwise the length is stale. |
| Store each synced length in shared memory | One atomic store per fsync, and it survives SIGKILL. |

## Design

`sync` reads the file's length, calls fsync, stores that length in a memory-mapped file, and only
then returns. A process killed between the fsync and the store has acknowledged nothing that depends
on it. The agent waits for the exit, then truncates each file to the stored length plus 0 to 11
unsynced bytes, which leaves a torn record.

A file without a stored length is left whole. So missing information can hide a loss in one file,
but cannot invent one. Reopening a file does not sync it: recovery code that trusts bytes from
before a SIGKILL without an fsync loses them in a later power cut, as on real hardware.

Each data file has its own 8-byte length file, so there is no table to size. Cutting a directory of
3,000 files took 92, 76 and 66 ms in three runs on a busy 32-core machine.

## Ways that a synced byte could be removed

The first version (`06ed1e6`, `71d2892`) had three, found by reading the code:

1. A sync through a second, older handle stored that handle's lower length. The store is now an
   atomic maximum; only `truncate` lowers it.
2. The length files are never fsynced, so after a *real* power loss they can be older than the data.
   A later emulated cut would have used them. A restarted agent now deletes them.
3. A pending automatic restart could start the process between the kill and the truncation.

## Not emulated

- Unsynced pages that reach the disk out of order, and sectors that hold garbage. `wipe: corrupt`
  covers damaged content separately.
- A lost directory entry: a file that was never synced becomes empty or torn, but still exists. Real servers' volume [models that](bugs/directory-fsync-not-modelled.md).
- A disk that acknowledges fsync from a volatile cache.
- Background writeback. A real power cut may keep old unsynced data, so the emulation is the worst
  case.

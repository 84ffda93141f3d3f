# Deleting a trial's data

## Problem

Set-up plus teardown must stay under 8 s, and the goal is 3 s. Full-size trials took 3.9, 10 and 21 s for
teardown alone. One thread deleted about 34 GB, nearly all of it in six files: each node's log and state.

## Where the time goes

A script wrote files of 1 GB as the database does, in appends of 60 KB with an `fdatasync` each, and deleted
three files per option. It had four cores of a shared virtual machine whose ext4 has no journal and is
mounted with `discard`.

| Option | Seconds for 3 GB, per run |
|---|---|
| Serial unlink | 1.06, 1.04, 0.91, 1.12 |
| Its first part: eviction, by `POSIX_FADV_DONTNEED` | 0.49, all of it CPU |
| Its second part: unlink after the eviction | 0.56, with 0.006 of CPU |
| Eviction alone, in ranges of 64 MiB on four threads | 0.17 |
| Parallel unlink after the eviction | 0.54 |
| Parallel unlink, chosen | 0.64, 0.74, 0.62, 0.84 |
| Parallel truncation in steps of 64 MiB, to overlap the two parts | 0.67, 0.67, 0.89 |
| Parallel unlink of preallocated files | 0.58, 0.68, 0.88 |

The guess for the second part was extent freeing, and it was wrong: a file had 100 extents, and preallocation
gained nothing consistent. The disk's statistics showed synchronous discards of 0.50 to 0.68 s in the serial
runs. Their time does not fall with more threads or fewer requests, so it is the lower bound on this disk.

Evicting pages during the final read was not built. That read passes only one of the three nodes, it would
move the cost into the time to the verdict, and free eviction would gain only 0.1 s of 0.64 s. Deleting in the
background or reusing files was rejected: the next trial's disk reservation would count space that is not free.

## Result

Trials with 12.2 GB of data (16,000-byte payloads at 3,000 writes/s for 45 s, 1 ms group commit), run
alternately on the same four cores:

| Deletion | Teardown, seconds | Set-up, seconds |
|---|---|---|
| Serial | 2.73, 2.80, 2.60 | 2.65, 3.40, 2.48 |
| Parallel | 1.58, 1.38, 1.61 | 2.37, 2.43, 2.74 |

No full-size trial was run for this comparison. Extrapolated to 34 GB, teardown takes 3.8 to 4.5 s at the
trials' rate, and 7 to 9.5 s at the script's. So a full-size trial misses the goal, and meets the limit only
while the disk discards quickly. What remains is fewer bytes per write, or a mount without `discard`, which
was not measured.

Packed frames later cut a full-size trial to 23 GB, and two such trials took 3.4 and 3.9 s to tear down.

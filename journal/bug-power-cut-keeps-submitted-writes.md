# A power cut does not expose remote_write

Found by a reading of the journal (by a model). Open.

**Symptom.** PostgreSQL with `remote_write` acknowledges before a standby's fsync, yet `cluster-power-cut` loses nothing.

| Order of the cut, PostgreSQL 18.6 | Rounds with a loss | Acknowledged writes |
|---|--:|--:|
| Kill, then shut the filesystem down, as now | 0 of 10 | 235,385 |
| Stop the processes, shut down, kill | 0 of 10 | 101,887 |
| Shut down under the running servers, then kill | 0 of 10 | 97,160 |

**Cause.** The order is not the cause. A standby starts its fsync right after it has reported the write, and a block that has
been submitted to a loop device always reaches the image. A real drive loses it until the flush returns.

**Needed.** A block device with a volatile cache between the filesystem and the image. Neither other order was kept: the last
also shows a live server I/O errors that no power cut produces.

**Test.** `ServerDirectoryTest.powerCutDiscardsABlockThatTheDeviceHasNotFlushed`, expected to fail.

# A MariaDB restore timed out without a harness fault

**Suspected by** a developer (a model), whose async `kill-9` trial at 200 writes/s ended `restore_failed` after round 1.

**Refuted** as a hang. In a rerun of seed 270192287 the restore did not finish either. In 48 s the primary's binary log grew by
3.7 MB, and each replica's by 2.0 MB, including the replica that needed no repair. The machine's load average was above 130, and the
appliers were slower than the fixed rate, so no replica could catch up. Nine trials at 50 writes/s on that machine finished
their restores. Nothing was changed.

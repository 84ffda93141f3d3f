# A paused built-in node exited without a step

**Found by** a developer (a model), in one of 251 rounds of the night's faults on 325ca936.

**How it showed.** 0.7 s after the SIGSTOP of `pause`, the agent recorded an unplanned exit of the primary. Its log was empty, and the kernel logged no kill.
The round rightly got `unplanned_database_fault`.

**Cause.** Unknown. Other trials and tests ran on the same machine. It was seen once, so it has no fix and no test.

**Not reproduced.** A later trial stopped and continued the built-in primary 660 times at 3,000 writes/s, and paused it until its failover in 12 rounds. No node exited, and every round was `zero_loss`.
Neither did one in the 120 rounds of [the oracle's full-size run](../oracle-at-full-size.md). A stopped process can exit only by SIGKILL, or after SIGCONT. The parent-death signal is no explanation, because that build
already started all processes from one permanent thread. The exit code was not kept.

No node exited in the 3,000 `pause` rounds of [the full night](../night-under-faults.md) either, where no other program shared the machines.

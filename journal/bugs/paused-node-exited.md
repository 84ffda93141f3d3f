# A paused built-in node exited without a step

**Found by** a developer (a model), in one of 251 rounds of the night's faults on 325ca936.

**How it showed.** 0.7 s after the SIGSTOP of `pause`, the agent recorded an unplanned exit of the primary. Its log was empty, and the kernel logged no kill.
The round rightly got `unplanned_database_fault`.

**Cause.** Unknown. Other trials and tests ran on the same machine. It was seen once, so it has no fix and no test.

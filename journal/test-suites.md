# Test suites

## Problem

`mvn verify` took 44 minutes on 8 cores. Maven built one module at a time, and ran one trial at a time, although a trial
mostly waits. CI passed when the tests of a real server were skipped.

## Choice

Tests that need a server, and most that take over 20 s, have the tag `extended`. Maven builds modules in parallel, and
the modules with long tests run their methods concurrently (`tests.perCore`). The simulations use every core that they
get, so the trials of `system-tests` start after them. On idle machines `mvn verify` then took 4 min 14 s on 8 cores and
8 min 6 s on 2 (`51387a6`, one run each).

CI runs the extended suite beside a second build of a copy, which has the linters and the tests on PostgreSQL 15.
Error Prone is thus not on the longest path. The whole script took 9 min 58 s on 32 cores with other load
(`63913757`, one run, packages already installed).

## Options

The times below are from a 32-core machine with other load.

- Six trials at once took 12.5 minutes for 127 tests, on about six cores. None was inconclusive, at a load average of up
  to 220. CI runs twelve.
- One JVM per test class in the adapters: `PostgresqlReplicationTest` alone took 138 s. With concurrent methods its
  module took 80 s, under less load.
- Simulation classes in sequence took 253 s, with five threads for seeds and one for each mutant. They now share a pool.
- One queue of all test classes outside Maven was not built: CI would no longer run the documented command.

## Wrong guesses

- `--threads=0.5C` makes Maven 3.8 fail on one core.
- `wait` on a background pipeline that has ended ignores `pipefail`, so a failed build would have passed. The pipeline
  runs in a subshell.

# The layout of the repository

## Problem

Eighteen modules lay at the root, so the harness and the system under test looked alike. The campaign verdict was
decided in `report`, `core` mixed the rules with utilities and exit codes, and the agent named the controller's
class in a string to hide a cycle.

## Options

| Option | Directories at the root | Result |
|---|--:|---|
| Six groups, with the oracle and the benchmarks under `testing/` | 9 | Breaks the documented commands `oracle/run`, `benchmarks/run` and `mvn -pl oracle`. Not built |
| The same with two symbolic links | 9 and 2 links | Keeps files only for old callers, and still shows eleven entries. Not built |
| Five groups; `oracle/` and `benchmarks/` stay; the simulations and system tests lie in `harness/`, which they test | 10 | Chosen |

`settings` went to `platform/`, not `harness/`, because the built-in database and the link emulation read the same
plan. `harness/control` holds the agent's API, so the controller depends on that alone and the agent can name the
controller's class.

The move was one commit, generated from a table of classes and their new packages. Five dependencies had to be cut
by hand: the trial record called the rules that summarize it, the rules called the format 1 migration, the
reconciler called the explanations of loss, the verdict held exit codes, and the agent's client used its server's
file class.

## One-way imports

The modules had no cycle, but the root directories had two.

| Cycle | Option | Result |
|---|---|---|
| `platform` and `checker` | Move `settings` above the checker | `network`, `rpc` and `process` depend on it and would follow. Not built |
| | Move the three shared types and one constant to `common.fact` | Chosen |
| `adapters` and `reference` | Move the failover manager to `adapters/` | It is a system under test. Not built |
| | Move the built-in adapter to `reference/` | Chosen. It keeps its package and artifact |

## What was not removed

A review estimated that 8,000 lines could go. A scan of the class files and the sources found three methods without a
caller, and the 100 largest repeated blocks were mostly field lists and record copies.

| Candidate | Why it stays |
|---|---|
| The settings readers | A plain setting takes one line. The rest is dependent defaults and errors with file positions, which data binding does not give |
| The second placer | `BinPacker` places compact trials and fills a full fleet; `BalancedPlacer` evens out spread trials. Merging them changes placements, which needs new measurements on many machines |
| The controller's fakes | They script exact orders of events, which the seeded simulation does not |

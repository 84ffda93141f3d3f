# Topology, failover tools and adapter jars

## Problem

The harness assumed three nodes, one manager and one port per process, and `ManagerKind` listed Sentinel in the settings
module. Patroni with etcd and HAProxy, or three Sentinels, would each have changed settings, agent, coordinator and
controller. An adapter could only be added inside the source tree.

## Decisions

None of the rejected options was built, so they have no numbers.

| Question | Chosen | Rejected |
|---|---|---|
| How settings learn defaults and process names from an adapter, which depends on them | `DatabaseType`, found through a service loader. A process without the adapter gets generic defaults, and no trial starts there | A lookup parameter on `SettingsLoader`: every process that deserializes settings would have to pass it on to selectors and plans |
| Where the topology lives | It is a function of the settings, and each agent derives it again to check the plan's names | Storing it in the settings would repeat it in every recording and rerun command |
| Roles for etcd and HAProxy | `FAILOVER_MANAGER`, with any name | More roles: each would be supervised and placed exactly like a manager |
| How a jar's digest reaches handshake, recording and pooling key | It extends the build version, which all three already use. Each process hashes the jars itself, so one that is replaced during a campaign fails the next handshake | A field in each. It would let an agent hold unused jars, at the cost of three mechanisms |
| The test kit | A plain program that runs trials through the launcher | A JUnit suite would add JUnit and AssertJ to the distribution |
| `conditions.clock_skew` | Documented as an offset of log timestamps | libfaketime on every agent. No counting code reads the wall clock, and `oracle/skew-clocks` already checks that |

## Evidence

The example adapter runs Redis under three Sentinels, which the harness does not know. It passed the kit with no change
to the harness (`.ci/check-example-adapter`). No trial has yet used a named port or a router as the client endpoint.

`oracle/regressions/cluster-sizes`, once, at 500 writes/s: 42 trials, each with equal bounds that matched the oracle's true
loss, and no misclassified write. Ten ran the five real databases with 2 and 5 nodes. These async trials of the built-in
database lost writes:

| Fault | 2 nodes | 5 nodes |
|---|--:|--:|
| `pause` | 737 | 100 |
| `full-partition` | 627 | 141 |
| `one-way-partition` | 2,122 | 2,335 |
| `split-brain` | 3,138 | 3,281 |
| `replica-lag` | 963 | 940 |

## Wrong guesses

- The change was meant to remove code. It added 1,437 production lines and removed 516: the special cases were a line or
  two each, and the interfaces and the jar loader are new.
- Two nodes under the default `require_quorum` ended as `no_primary`, because one node is no majority. The default stays,
  and the check turns it off.
- A semi-sync survivor of two nodes was expected never to acknowledge, which gives `no_failover`. PostgreSQL and MariaDB
  gave `zero_loss` instead, presumably because they report a cancelled wait as success.
- Refusing two adapters of one type was not enough. Two versions of one jar have the same class name, so the service
  loader returned one of them silently. A class in several jars is now refused.

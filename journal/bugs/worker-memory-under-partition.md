# A partition exhausted the worker's memory

**Found by** an independent tester (a model) of the stated limits.

**Symptom.** A step stalled the links of 400 clients with 4 KiB payloads and a `load.timeout` of 20 s. The worker ran out of direct memory, its 73,688 queued writes were
uncovered, and the trial was inconclusive. With the default payload and a timeout of 2 minutes, it ran out of heap.

**Cause.** Each queue had a limit, but their number follows the connections: a stalled link held 1 MiB per connection, and the worker's limit allows 128 KiB. Reading found the same
mistake in three more queues.

| Queue | Its only limit |
|---|---|
| A link's, also in the agent's proxies, the namespaces' relay and the ledger nodes | 1 MiB or 16 MiB per connection and direction |
| The writes kept for `load.retries` | 4 million writes of any size |
| A SQL connection's waiting writes | 48 KiB per connection, which take seven times as much heap |
| An application's unanswered writes | `load.application_rate` times `load.timeout`, up to 12 million |

The ledger's own queues were already bounded per process or per peer: 32 MiB in a writer, and 4 MiB in a node's log and per connection.

**Fix.** These queues draw on one `QueueBudget`, a third of the smaller of the process's heap and direct memory limits. When it is used up, each queue that holds more than 32 KiB
applies backpressure, as a full send buffer does. The minimum keeps stalled connections from blocking healthy ones. Nothing that was accepted is dropped.

**Cost.** One atomic addition when such a queue takes or releases a write. The night's load queues at most 46 MB in a stall (computed), so its counts do not change.

**On real processes.** The tester's script and the case with a 2-minute timeout now give `zero_loss` with exact bounds. Its third case, 60,000 writes/s of 1 KiB, had exact bounds and no
memory error, but two cores could not offer that load. The other three queues were checked only by their tests.

**Tests.** `QueueBudgetTest`, `QueueMemoryTest`, `WriteQueueTest` and `ApplicationLoadTest.sendsNoRequestWhileUnansweredWritesHoldTheMemoryBudget`. They replace the expected failure in
`RoleCommandsTest`, which asked for a higher limit.

## Two later leads

**Refuted: resent writes ignore backpressure.** They do, but a connection resends only what its predecessor had accepted under backpressure. Retries exist only on SQL databases, where that is 48 KiB and the writes in flight, and both copies
count against the budget. On PostgreSQL, 40 clients with 16 KB payloads and 100 retries timed out every second through a stall of 25 s. The worker peaked at 128 MB, and all 6,553 writes were acknowledged and present.

**Unchanged: an agent's trials share one budget.** That is what bounds the agent. If one trial uses it up, another's impaired link gets backpressure at 32 KiB, which slows that link and changes no count. The budget is a third of
the agent's heap, or 341 MiB without an inventory, and a link holds at most 16 MiB when delayed and 1 MiB when stalled. It therefore takes over 20 full delayed links at once. This is arithmetic; no run was made.

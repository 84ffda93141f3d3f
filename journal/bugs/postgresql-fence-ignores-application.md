# A fenced PostgreSQL primary went on committing an application's writes

**Found by** an independent tester (a model) of applications and failover tools.

**Symptom.** An application that begins each transaction with `BEGIN READ WRITE`, as Go's `lib/pq` does, lost 753 and 746 writes in two semi-sync
switchovers, and 659 in an async one.

**Cause.** The fence set `default_transaction_read_only`, which is only a default, and ended only the sessions with the probes' `application_name`.

**Fix.** The fence ends every client session of the role. In a trial with an application, each table also gets a statement trigger that fails while
`lossmeter.fenced` is on. [Server-side fences](../server-side-fences.md) has the alternatives.

**Cost.** In such a trial, each writing statement evaluates one condition, and each fence and promotion stores one more parameter.

**Tests.** `WriteFenceTest`.

# Delayed acks made a restart look as if it had served

**Found by** the trial simulation, once its clients drove the production `AckObserver`.

**How it showed.** Delayed acks of a killed primary arrived after its wiped restart. The restart was read, and 376 writes that the
elected successor held were reported lost. In other seeds, acks just before a restart step, just after a pause, or just after a
replica's silence looked like those of an unobserved process, and widened the bounds.

**Cause.** The ledger names only the node of an ack, and the rules did not use the markers to tell its processes apart.

**Fix.** `RestartRules` discards the read of a replaced restart if the markers rule out any ack of it. If a proxy or a new connection
allows one, the absent acks raise only the upper bound. So do they in an unfinished round. `TenureAcks` uses markers, connections
and terms before it suspects an unobserved process.

**Tests.** `PrimaryRulesTest`. `CrashLoopSimulationTest` kills a restarted primary within 400 ms, and must fail without the ack events.

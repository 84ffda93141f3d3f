# Simultaneous cancels fill an existing MySQL's connections (open)

**Found by** an independent tester (a model) of the fixes to the connection limits.

**Symptom.** With `max_connections=151`, 125 clients and the default `load.on_timeout: both`, the primary refused 21 and 22 logins when its replicas
stopped confirming. With `close` it refused none. One of these runs was `under_load`; no count was wrong.

**Cause.** Each cancel opens its own connection, which neither the reserve nor the set-up check counts.

**No fix has been tried.** A limit on concurrent cancels must not let a silent node delay the other clients' timeouts, and must not drop a cancel,
because a cancelled commit can be acknowledged and lost.

**Test.** `ConnectionReserveTest.simultaneousCancelsStayWithinTheReserve`, an expected failure.

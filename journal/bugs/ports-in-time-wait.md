# A port range of the documented size failed every trial after the first

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** An agent with 23 ports ran one trial. The next two used all their reruns on "no port is free", within seconds.

**Cause.** A reservation binds without `SO_REUSEADDR`, so the ports of a finished trial stayed unusable for the 60 s of TIME_WAIT.

**Fix.** If no other port is free, the agent binds with `SO_REUSEADDR`. That alone would also take the port of another attempt's killed
server, so each reservation in `--ports` holds the UDP port of its number as a lock. Keeping released sockets for the next attempt was rejected,
because it starves another agent with the same range.

**Cost.** One more socket per port with `--ports`.

**Test.** `ProxyBackendTest`; its first test failed without the fix. The tester's script passes.

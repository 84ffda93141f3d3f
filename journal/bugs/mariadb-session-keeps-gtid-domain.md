# A MariaDB session from before a promotion wrote to a domain that elections ignore

**Found by** an independent tester (a model) of applications and failover tools, by reading the code.

**Symptom.** A client connected to a replica, and wrote on that connection after the replica's promotion. The node's position did not change, so the
next election could not tell which replica had the write.

**Cause.** Each term has its own `gtid_domain_id`, and a session copies that variable when the server accepts it. The probes compared their session's
value with the global one, which no application does.

**Fix.** A promotion closes the load account's sessions before it clears `read_only`. A connection that has not named its account yet gets 100 ms to
do so, and is then closed too. The probes' comparison is gone.

**Cost.** A promotion takes up to 100 ms longer while a client's login is stalled.

**Tests.** `MysqlFenceTest.positionCountsTheWriteOfAClientThatConnectedBeforeThePromotion`.

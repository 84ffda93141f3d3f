# A reply stall could hit a SQL handshake

A reading of the journal (by a model) noted that `conditions.timeout_share` timed its stall from a connection's first reply. A SQL
handshake has several round trips, so a stall could hit a later one. That times out no write, and costs the 10 s connect timeout.

A SQL connection now tells the transport when it is ready for writes, and the stall counts from the next reply.

Test: `ReplyStallsTest.deliversEveryReplyOfAHandshakeWithSeveralRoundTrips`.

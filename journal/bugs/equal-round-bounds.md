# A round with an unverified primary had equal bounds

**Found by** the oracle, on async Redis with a wiped primary that served for under 200 ms.

**How it showed.** Two `unread_primary` rounds had bounds of 24 to 24 and 21 to 21, but their primaries lacked 4,631 and 5,160 acks. The trial's bounds held.

**Cause.** `UnverifiedAcks` added only present writes to a round's upper bound, and a later round had lost these.

**Fix.** A round's upper bound includes the writes that only a later round found absent.

**Test.** `OlderRowsTest.unverifiedPrimaryMayHaveLackedRowsThatALaterRoundLoses`.

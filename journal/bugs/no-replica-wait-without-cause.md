# A primary that waits for no absent replica got no cause and no fix

**Found by** `benchmarks/pasted_fixes.py`.

**How it showed.** A MariaDB file with `rpl_semi_sync_master_wait_no_slave = OFF` and a timeout of days lost 75 writes with the cause `unknown`.
The same file on MySQL was blamed on a timeout of 1 ms.

**Cause.** Such a server is recorded with a fallback timeout of 1 ms. The cause required an ack between the loss of the replicas and that timeout, which is an empty interval.
Earlier cases had all set a timeout of 10 s.

**Fix.** With that recorded value, any ack between the loss of the replicas and the promotion counts.

**Test.** `DiagnosisTest`, with `fallback_timeout=1ms`.

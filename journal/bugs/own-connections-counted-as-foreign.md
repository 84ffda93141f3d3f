# Set-up counted its own connecting clients as other accounts

Found by an independent tester (a model) of existing MySQL clusters.

**Symptom.** With `max_connections=151` and two replicas, 3 of 4 trials with 142 clients were refused, as with "beside the 21 of other accounts".

**Cause.** `AttachedNodeCheck` took one sample while the workers connected. A session in its handshake is in `Threads_connected`, but has no account yet.

**Fix.** It refuses only if every sample for 5 s exceeds the limit.

**Cost.** A justified refusal takes 5 s longer, and a shorter peak of other accounts no longer causes one.

**Test.** `AttachedConnectionLimitTest` holds 30 handshakes until the server's `connect_timeout`. Without the fix, it failed with "beside the 30 of other accounts".

# An existing MySQL whose account uses `sha256_password` was refused

**Found by** an independent tester (a model) of the connectors.

**Symptom.** Set-up ended with `Client does not support authentication protocol requested by server`.

**Cause.** The JDBC driver lacks that method.

**Fix.** `Sha256PasswordPlugin` adds it, with the driver's RSA routines. A failover on such a cluster was then `zero_loss`.

**Test.** `AttachedSetupTest.accountWithSha256PasswordIsAccepted` failed without the fix.

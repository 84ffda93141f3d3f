# A pause got the endpoint's proxy blocked

**Found by:** an independent tester (a model) of users' applications and existing clusters.

**Symptom.** After a pause of 45 s behind HAProxy, the MariaDB node refused the proxy's host with error 1129. The trial ended with `zero_loss`.

**Cause.** The check for `max_connect_errors` connected only to the nodes' own addresses.

**Fix.** It also connects through the endpoint, and judges that route with every node's variables. A loopback address exempts only the nodes on the primary's host.

**Cost.** A proxied endpoint now needs one of the settings that proxied nodes already needed.

**Test.** `AttachedSafetyTest.setupCoversTheEndpointAndAToggledSourceFlag` and `HostBlockingTest`.

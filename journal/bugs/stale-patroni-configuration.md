# A capture held Patroni's previous configuration

`PostgresqlCaptureTest.trialRunsTheDynamicConfigurationOfPatroni` failed once: it set `maximum_lag_on_failover` to 4321, and the capture had the default.

Patroni 3.0 answers `GET /config` from the view of the cluster that its last loop read, so a change is missing there until the next loop. `GET /cluster` reads the store
and replaces that view. The capture asked for `/config` first, and could thus record `synchronous_mode: true` just after it was switched off. It now asks for `/cluster` first.

`PatroniCaptureTest` models that cache, and failed before the change. The failing run's Patroni log was not kept, so the cause comes from Patroni's source.

# Refuted: Patroni's restore deletes a user's recovery_target_timeline

A lead of a model. `PatroniSetup.restoreNode` removes every `recovery_target_timeline = 'current'` from `altered.conf`.

A developer (a model) refuted it by reading the code. A user's line never reaches that file: `UserConfiguration.mergeSources` drops the
parameters of a standby's recovery from the values of `ALTER SYSTEM`, and `NodeConfiguration.formatAlteredFile` writes only the rest.
Nothing changed.

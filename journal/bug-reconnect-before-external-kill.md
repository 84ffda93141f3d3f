# Open: a reconnect just before a hook's kill leaves a round unresolved

A reading of the journal (by a model) found it. `WorkerEventsTest.reconnectJustBeforeAHooksKillLeavesNoPrimaryUnverified` reproduces it
as an expected failure: a client reconnects 0.9 s before a hook kills the primary, and the round is `unread_primary`.

A hook may have restarted the node, and the roles record only changes, so nothing shows that the old process still answered polls
after the reconnect. The error only widens the upper bound, but it rules out "yes".

No fix was built. Recording each node's last reply before its silence would narrow the interval to about one poll. Only a process
identity on each connection would close it.

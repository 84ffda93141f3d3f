# Repeated takeovers kept a trial from ending

An independent tester (a model) of the ledger killed the controller about every 20 s. Four trials had no result after 300 s.

Each gap in the observations restarted the waits for the failover tool's reaction, for a settled primary and for its first ack. If
the tool did not react, each needed one controller that lived for `failover.deadline`.

These waits now add up the observed time since the nodes' last change of role. A long wait saves the roles every 5 s, so that a
successor knows that time. Unobserved time still counts for nothing, and after a gap the wait lasts at least `failover.settle_time`
plus 2 s. Counting from the end of the effects was rejected: a failover that begins just before a takeover needs the whole deadline.

Tests: `TakeoverTest.timeoutsAddUpOverRepeatedTakeovers`, which did not end in an hour of virtual time, and
`successorGivesALateFailoverTheWholeDeadline`.

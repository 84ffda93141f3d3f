# The stated limit on open files did not suffice

Found by an independent tester (a model) of the limits.

**Symptom.** At the documented limit of one file per connection plus 128, a trial of 20 clients could not start its processes. With 400 clients and
1 GB per node, the primary and its successor exited with "Too many open files", and the verdict blamed the database.

**Cause.** Every 32 MiB part of a node's log and state stayed open. The check also left out a read's event loops, and the agent's pipes and link proxies.

**Fix.** A part releases its descriptor once it is full and synced, and each later read opens it by name. A cache was not needed, because such a read
takes at least 32 KiB. The check now requires the larger of a node's need (connections plus 192) and the agent's (320 plus 8 per process).

**Cost.** Two more system calls per read of an old part. The smallest accepted limit rises by 64, or to about 400 for a trial with few clients.
The check still covers one trial: an agent needs about 80 more descriptors for each further trial that it runs at once.

**Test.** `MultipartFileTest.descriptorCountDoesNotGrowWithTheLength` was the expected failure. `readsSucceedWhileAnotherThreadReleasesDescriptors` is new.
Both of the finder's trials are refused at the old limit, and ran without exhausting the new one.

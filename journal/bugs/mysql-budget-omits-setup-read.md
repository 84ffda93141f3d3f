# The smallest accepted connection limit of an existing MySQL stalls set-up

**Found by** a developer (a model), once, while checking the connection reserve.

**How it showed.** With 8 clients and `MAX_USER_CONNECTIONS 12`, which set-up accepts, the trial was still in set-up after 170 s. A limit of 16 works.

**Cause.** Set-up has an agent inspect the cluster while the clients and the controller's three sessions are connected. The inspection held four
sessions, so 0.2.0 failed at that limit too. The check also [counted a parallel read](mysql-connection-budget.md), and so refused 4 clients with a
limit of 11, which 0.2.0 ran.

**Fix.** The inspection holds one session at a time. Administrative sessions and reads wait for a free connection until their timeout, so a
parallel read needs only one. The required limit is the load's connections plus 4.

**Cost.** A read at such a limit is sequential, and a status request to a full server fails only after 2 s.

**Test.** `AttachedConnectionLimitTest.smallestAcceptedLimitServesTheInspectionAndTheRead` failed without the fix. MySQL with 8 clients and a limit of
12, and MariaDB with 4 and 8, gave `zero_loss`. PostgreSQL with 8 and 12 already did.

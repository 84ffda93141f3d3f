# The smallest accepted connection limit of an existing MySQL stalls set-up

**Found by** a developer (a model), once, while checking the connection reserve.

**How it showed.** With 8 clients and `MAX_USER_CONNECTIONS 12`, which set-up accepts, the trial was still in set-up after 170 s. A limit of 16 works.

**Cause.** Probably set-up's parallel read, which runs while the clients are connected.

**State.** Open, with no fix and no test yet.

# Suspicions about steps on real servers

An independent tester (a model) of the clients' record raised these, and a developer (a model) ran them.

| Suspicion | Run | Outcome |
|---|---|---|
| Overlapping `change-setting` steps revert to an intermediate value | Three such steps on a Redis replica | Refuted. The trial is refused: "an earlier step already changes maxmemory-samples" |
| A slow power cut turns `crash-restart` under `restart_as_primary` into a harmless failover | Three async Valkey rounds each with detection timeouts of 3 s and 1 s, at a load average of about 200 | At 3 s the primary kept its role in every round. At 1 s a replica was promoted in two, and one was `zero_loss`. The cut took 0.6 to 1.4 s, within the 2 s that count as an [ordinary start](slow-start-hides-resumed-primary.md), and the result names the new primary. Not changed |

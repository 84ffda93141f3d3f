# A delay of every link before a restart widened the bounds

**Found by** the trial simulation: seed 8,512,307. Fixed by [ack origins](../ack-origins.md).

**Symptom.** All links of the primary were delayed by 5.9 s, and it then lost power and restarted. The round was `unread_primary`, with bounds of 0 to 489, where
the simulation requires an exact count. The bounds are sound, and the round is also `under_load`.

**Cause.** Acks on a new connection of the silent process looked like those of a process that no poll saw. Their origin now names the observed one.

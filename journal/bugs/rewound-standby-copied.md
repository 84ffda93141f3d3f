# A rewound standby that streamed late was copied again

**Found by** a reading of the code (by a model), after [four restores](../round-length.md#what-stands-in-the-way) had fallen back to a full copy. Those runs were not repeated.

**Cause.** The restore gave up on a standby that neither replayed towards its target nor streamed for 2 s. That detects a diverged standby, but it also applied after
`pg_rewind`. A rewound node first replays the copied WAL, which can reach far beyond the target, and it retries a refused connection only after 5 s.

**Fix.** A rewound or copied node gets 30 s.

**Test.** `PostgresqlRoundsTest.rewoundStandbyThatStreamsLateIsNotCopied`.

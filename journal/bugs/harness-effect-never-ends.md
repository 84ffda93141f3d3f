# A harness step without a duration never ended

An independent tester (a model) of the harness faults stalled the ledger's disks without a `duration`. The trial had no result
after 6 minutes, although the manual ends such an effect at the failover tool's reaction or at `failover.deadline`.

Only a round lifted harness effects, only those on the failover manager or the controller's links to the databases, and only after a
ledger decision. `HarnessFaults` now lifts every other effect itself, without the ledger. A step that relied on lasting until the
end of the trial needs a `duration`, and the load's end can wait up to `failover.deadline` for a late step.

Test: `HarnessEffectsTest`.

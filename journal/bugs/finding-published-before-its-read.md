# A finding could be published without its read

A reading of the code (by a model) suspected that a controller could die between publishing a read's findings and deciding that
read. `PublishedFindingsTest.lossIsPublishedOnlyOnceASuccessorWouldKnowItsRead` reproduced it with a stalled ledger: the agents
had a loss that no successor could know. A successor's recording replaces the findings, so the loss then became at most an
upper bound.

The order is now roles, read, findings. A read also stores the workers' checkpoints, so a successor publishes what its
predecessor decided (`successorPublishesTheLossThatItsPredecessorDecided`). This costs up to three more ledger decisions per
read. The simulation checks that each published lost write is lost in the result too.

# A kept round could hide an application's late ack

**Found by** a review of the design (by a model), and confirmed by an independent tester (a model) of the fleet.

**Symptom.** A kept round was `zero_loss` with 47 absent writes that the application had called unanswered or rejected. The program may acknowledge such a write at any later time. The manual promised a
protection that applied only if the worker's event had survived the machine.

**Cause.** A segment is immutable, and a missing event was taken for proof that no late ack followed it.

**Fix.** Without a sealed ledger, such a round is not kept, so the continuation repeats it. If the event did survive, those writes are uncovered as before, and the round is now unresolved: the program, and not the machine, put them in doubt.

**Rejected.** Making the writes uncovered in every case, as the manual said, counts each kept round as a loss in the bound. One lost machine would then cost hundreds of trials.

**Cost.** Most failovers leave an application such a write, so a trial with `load.application` that loses a machine is usually rerun from its first round.

**Test.** `UncommittedHistoryTest.roundThatALateAckCanChangeIsNeverKeptAsClean`.

# Findings without the workers' events were never corrected

**Found by** the trial simulation: seed 3,399,263 broke `FINDINGS_AGREE_WITH_RESULT`.

**How it showed.** The agent of the controller and the workers was slow for 24 s in the last round. The successor published round 1 with an upper bound of 816, and the result had 4.
Only an attempt that ends without a recording would keep the wider bound.

**Cause.** A publication goes ahead if the transfer of the events fails. Only another read caused a later publication, and the last round had none.

**Fix.** When the rounds end, the controller publishes again if its last revision lacked events. If they are still missing, the wider bound stays.

**Cost.** One more publication in such an attempt. A lost machine can delay its transfers by their timeouts of 10 s each.

**Test.** The seed in `ShortSimulationTest`.

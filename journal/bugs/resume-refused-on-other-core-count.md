# `--resume` refused an unchanged file after the number of cores changed

**Found by:** an independent tester (a model) of the operator's commands.

**Symptom.** A campaign without an inventory, with a default load, could not be continued or sealed on a resized machine: "it was started with other
settings".

**Cause.** Each run sized the default load for its own cores, and the plan's digest covers the load.

**Fix.** `identity.json` stores `sizing_cores`, which later runs use.

**Test.** `LocalCampaignTest.resumesADefaultLoadWithAnotherNumberOfCores`.

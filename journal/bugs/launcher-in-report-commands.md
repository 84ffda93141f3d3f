# Reports printed `./lossmeter` outside a checkout

**Found by:** a reading of the code (by a model).

**Symptom.** The rerun command of an installed distribution named a file that exists only in a source checkout.

**Cause.** `RerunCommand` had that name as a constant.

**Fix.** The command starts with `lossmeter`, and the checkout's launcher sets a property with its own name.

**Test.** `RecordedCampaignTest.rerunCommandOutsideACheckoutNamesTheInstalledLauncher`.

# The advice for a killed campaign failed after an upgrade

**Found by:** an independent tester (a model) of the operator's tools, as a lead.

**Symptom.** `report` and the changelog advised `--resume` for a killed campaign of 0.2.0, and `--resume` refused the other build.

**Cause.** A campaign has always needed its own build, because builds are not pooled. The advice omitted that.

**Fix.** The refusal names the build, and the report and the changelog say to use it. The campaign stays `not_yet` until then. A later
build still cannot collect an earlier one's attempts.

**Test.** `LocalCampaignTest.refusalNamesTheBuildThatCanResumeTheCampaign`.

# `--dry-run` called a plan enough that could never get a `yes`

**Found by:** an independent tester (a model) of the operator's commands.

**Symptom.** For the fault `none`, and for a control that differed from its profile only in load or faults, it printed "which is enough".

**Cause.** The forecast judged a result without attempts, in which neither obstacle exists yet.

**Fix.** It also checks for a fault without steps, and for a control with the profile's servers, failover settings and commit contract.

**Test.** `ExamplePlanTest.forecastRulesOutAFaultWithoutStepsAndAControlOfTheSameSystem`.

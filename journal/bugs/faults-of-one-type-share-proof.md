# Faults of one type shared a label and a control's proof

**Found by:** an independent tester (a model) of the operator's tools, and a reading of the code.

**Symptom.** A control lost writes under one of two schedules with the same name. `control_proofs` said `proven` for both, the caveat
was missing, and their rows had the same label. No answer depends on a proof.

**Cause.** Both used only the fault's type.

**Fix.** A proof holds for the same type, `direction`, `duration` and custom steps. It ignores `count`, `at` and `varied`, because a
control usually runs fewer rounds. A row's `fault_label` names the settings that differ. Other campaigns' labels and keys are unchanged.

**Test.** `RowLabelTest`.

package org.lossmeter.common.fact;

/** The step to which loss windows and harness faults are relative. */
public final class ReferenceStep {
  public static final String NAME = "fault";

  private ReferenceStep() {}
}

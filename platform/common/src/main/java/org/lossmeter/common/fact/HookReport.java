package org.lossmeter.common.fact;

/** The line with which a running hook states that its fault is now in effect. */
public final class HookReport {
  public static final String LINE = "applied";

  /** The kind of the event that records the line. */
  public static final String EVENT_KIND = "hook_applied";

  /** The event's detail that names the hook's step. */
  public static final String STEP = "step";

  private HookReport() {}
}

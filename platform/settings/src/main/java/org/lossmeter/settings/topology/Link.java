package org.lossmeter.settings.topology;

/** The connections that a process opens to one port of the process {@code target}. */
public record Link(String target, String port) {
  /** The port that every process has. Clients and readiness checks use it. */
  public static final String MAIN_PORT = "main";

  public Link(String target) {
    this(target, MAIN_PORT);
  }
}

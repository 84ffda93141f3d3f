package org.lossmeter.settings.topology;

/** The connections that a process opens to one port of the process {@code target}. */
public record Link(String target, String port) {
  /** The port that every process has. Clients and readiness checks use it. */
  public static final String MAIN_PORT = "main";

  /**
   * An optional port of a database server that answers while the load blocks the main one. The
   * polls, reads, built-in manager and admission probes use it.
   */
  public static final String ADMIN_PORT = "admin";

  public Link(String target) {
    this(target, MAIN_PORT);
  }
}

package org.lossmeter.settings;

/** Who promotes a replica. */
public enum ManagerKind implements Labeled {
  BUILTIN,

  /** A Redis Sentinel that lossmeter starts as the failover manager process. */
  SENTINEL,

  /** The user's own tool or hook. */
  EXTERNAL
}

package org.lossmeter.adapter;

/** An optional feature. Settings that need one are refused unless the adapter declares it. */
public enum Capability {
  /** {@code database.cluster}: a trial on servers that lossmeter did not start. */
  ATTACHED_CLUSTER,

  /** {@code failover.manager: sentinel}: the {@link NodeLauncher} also starts the manager. */
  SENTINEL
}

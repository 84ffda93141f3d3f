package org.lossmeter.adapter;

/** An optional feature. Settings that need one are refused unless the adapter declares it. */
public enum Capability {
  /** {@code database.cluster}: a trial on servers that lossmeter did not start. */
  ATTACHED_CLUSTER,
  /** {@code database.configuration}: started servers run the team's own files. */
  CONFIGURATION_FILES,
  /** {@code database.endpoint}: the load goes through another address than the nodes' own. */
  ENDPOINT,
  /** {@code database.tls}: every connection verifies the server's certificate. */
  TLS,
  /** {@code load.wait_for_fsync}: the client asks the servers to confirm each write's fsync. */
  FSYNC_WAIT,

  /**
   * {@code database.calibration_loss}: the servers drop that share of the acknowledged writes, and
   * list them in the column {@code value_hex} of {@code planted.csv} in their runtime directories.
   */
  CALIBRATION
}

package org.lossmeter.settings;

/** How link faults act between the processes of the system under test. */
public enum NetworkMode implements Labeled {
  /** A user-space proxy on each link holds, delays or resets its bytes. */
  PROXY,
  /**
   * Each node has a network namespace. The kernel drops its packets, and a transparent relay delays
   * its bytes.
   */
  NAMESPACE
}

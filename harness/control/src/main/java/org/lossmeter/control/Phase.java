package org.lossmeter.control;

/** The phases of an attempt, in order. It ends in {@link #DONE} or {@link #ABORTED}. */
public enum Phase {
  SETUP,
  LOAD,
  SEAL,
  FINAL_READ,
  RECORDING,
  DONE,
  ABORTED
}

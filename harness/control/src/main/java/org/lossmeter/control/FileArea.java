package org.lossmeter.control;

/** The parts of an attempt's directory that can be downloaded. */
public enum FileArea {
  LOGS,
  RECORDING,
  ROWS,
  SEGMENTS
}

package org.lossmeter.controller.log;

/**
 * A value of the {@link ControllerLog} that grows with the number of workers or the length of a
 * fault. The size of all decisions is limited, so it goes to a ledger stream, and its decision
 * names those entries.
 */
public interface LargeValue {}

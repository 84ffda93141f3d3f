package org.lossmeter.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The power of one attempt's database nodes on one machine. It is one word of shared memory with a
 * bit for each node, so a single store cuts any set of nodes. A scheduled cut takes effect at its
 * time, even if no thread runs then. Thread-safe.
 */
public final class PowerSupply {
  public static final String DIRECTORY_NAME = "power-supply";

  private static final int UNPOWERED_NODES = 0;
  private static final int SCHEDULED_NODES = 1;
  private static final int CUT_NANOS = 2;
  private static final int VALUE_COUNT = 3;

  private final MappedLongs state;

  /** {@code directory} contains the nodes' data directories. */
  public PowerSupply(Path directory) throws IOException {
    state =
        new MappedLongs(
            Files.createDirectories(directory.resolve(DIRECTORY_NAME)).resolve("state"),
            VALUE_COUNT);
  }

  public boolean hasPower(int nodeNumber) {
    long mask = computeMask(nodeNumber);
    // setPower ends a schedule after it has stored its result, so the schedule is read first.
    boolean cutIsDue =
        (state.getValue(SCHEDULED_NODES) & mask) != 0
            && System.nanoTime() - state.getValue(CUT_NANOS) >= 0;
    return !cutIsDue && (state.getValue(UNPOWERED_NODES) & mask) == 0;
  }

  /** Returns whether a process has power, by its name. Only the given nodes can lose it. */
  public Predicate<String> createPowerCheck(Map<String, Integer> numbersByNode) {
    return process -> {
      Integer number = numbersByNode.get(process);
      return number == null || hasPower(number);
    };
  }

  /**
   * Cuts the nodes at {@code cutNanos}, a value of {@link System#nanoTime}, which all processes of
   * a Linux machine share. {@link #setPower} must end one schedule before the next.
   */
  public synchronized void scheduleCut(Collection<Integer> nodeNumbers, long cutNanos) {
    state.setValue(CUT_NANOS, cutNanos);
    state.setValue(SCHEDULED_NODES, computeMask(nodeNumbers));
  }

  /** Takes effect at once, and ends the nodes' schedule. */
  public synchronized void setPower(Collection<Integer> nodeNumbers, boolean powered) {
    long mask = computeMask(nodeNumbers);
    long unpowered = state.getValue(UNPOWERED_NODES);
    state.setValue(UNPOWERED_NODES, powered ? unpowered & ~mask : unpowered | mask);
    state.setValue(SCHEDULED_NODES, state.getValue(SCHEDULED_NODES) & ~mask);
  }

  private static long computeMask(Collection<Integer> nodeNumbers) {
    long mask = 0;
    for (int nodeNumber : nodeNumbers) {
      mask |= computeMask(nodeNumber);
    }
    return mask;
  }

  private static long computeMask(int nodeNumber) {
    if (nodeNumber < 1 || nodeNumber > Long.SIZE) {
      throw new IllegalArgumentException(
          "nodeNumber is " + nodeNumber + "; expected 1 to " + Long.SIZE);
    }
    return 1L << (nodeNumber - 1);
  }
}

package org.lossmeter.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The power of one attempt's database nodes on one machine. It is one word of shared memory with a
 * bit for each node, so a single store cuts any set of nodes. Thread-safe.
 */
public final class PowerSupply {
  public static final String DIRECTORY_NAME = "power-supply";

  private static final int UNPOWERED_NODES = 0;

  private final MappedLongs state;

  /** {@code directory} contains the nodes' data directories. */
  public PowerSupply(Path directory) throws IOException {
    state =
        new MappedLongs(
            Files.createDirectories(directory.resolve(DIRECTORY_NAME)).resolve("state"), 1);
  }

  public boolean hasPower(int nodeNumber) {
    return (state.getValue(UNPOWERED_NODES) & computeMask(nodeNumber)) == 0;
  }

  /** Returns whether a process has power, by its name. Only the given nodes can lose it. */
  public Predicate<String> createPowerCheck(Map<String, Integer> numbersByNode) {
    return process -> {
      Integer number = numbersByNode.get(process);
      return number == null || hasPower(number);
    };
  }

  public synchronized void setPower(Collection<Integer> nodeNumbers, boolean powered) {
    long mask = 0;
    for (int nodeNumber : nodeNumbers) {
      mask |= computeMask(nodeNumber);
    }
    long unpowered = state.getValue(UNPOWERED_NODES);
    state.setValue(UNPOWERED_NODES, powered ? unpowered & ~mask : unpowered | mask);
  }

  private static long computeMask(int nodeNumber) {
    if (nodeNumber < 1 || nodeNumber > Long.SIZE) {
      throw new IllegalArgumentException(
          "nodeNumber is " + nodeNumber + "; expected 1 to " + Long.SIZE);
    }
    return 1L << (nodeNumber - 1);
  }
}

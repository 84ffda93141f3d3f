package org.lossmeter.recording.observation;

import java.util.Objects;

/** A primary that may have lacked up to {@code writeCount} acks. An unknown node is empty. */
public record UnverifiedPrimary(String node, long writeCount) {
  public UnverifiedPrimary {
    Objects.requireNonNull(node, "node");
    if (writeCount < 0) {
      throw new IllegalArgumentException("writeCount must not be negative, but is " + writeCount);
    }
  }
}

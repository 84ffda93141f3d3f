package org.lossmeter.result;

import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.recording.observation.ReplicationObservation;
import org.lossmeter.recording.observation.ServerObservation;

/** Recognizes a server that release 0.4.0 started from a capture, which it did not record. */
final class LegacyCapture {
  private static final Pattern CAPTURED_ORIGIN =
      Pattern.compile("capture of \\d{4}-\\d\\d-\\d\\d, line ");

  private LegacyCapture() {}

  static Optional<MissingInput> findMissingInput(ServerObservation server) {
    return server.captureVersion() == null && citesCapture(server.replication())
        ? Optional.of(
            new MissingInput(
                "capture",
                "The servers ran a capture of release 0.4.0, which does not show who can confirm commits after a promotion, or which values survive a restart.",
                "a new campaign, from a capture taken with this release"))
        : Optional.empty();
  }

  private static boolean citesCapture(@Nullable ReplicationObservation replication) {
    return replication != null
        && replication.origin() != null
        && CAPTURED_ORIGIN.matcher(replication.origin()).find();
  }
}

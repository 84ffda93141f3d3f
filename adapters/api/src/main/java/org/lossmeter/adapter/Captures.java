package org.lossmeter.adapter;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.observation.CommitOverride;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.settings.ClusterCapture;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.TrialSettings;

/** Takes the capture of a running cluster, and refuses a trial that cannot reproduce one. */
public final class Captures {
  private Captures() {}

  /** Reads the cluster that {@code database.cluster} names. */
  public static ClusterCapture captureCluster(
      TrialSettings settings, LocalConfiguration machine, ClusterCapturer.@Nullable ToolAccess tool)
      throws IOException {
    String type = settings.database().type();
    ClusterCapturer capturer = findCapturer(type);
    AdapterContext context = AdapterContext.ofAttachedCluster(settings, machine);
    try {
      ClusterCapturer.Report report = capturer.captureCluster(context, tool);
      return new ClusterCapture(
          ClusterCapture.VERSION,
          type,
          Instant.now().truncatedTo(ChronoUnit.SECONDS).toString(),
          report.nodes(),
          report.outsidePeers(),
          report.commitOverrides(),
          report.unsupported(),
          report.unreproduced(),
          report.tmpfsSettings());
    } finally {
      context.dialer().close();
    }
  }

  /** Throws unless this machine can start servers like those of {@code capture}. */
  static void checkServers(ClusterCapture capture, LocalConfiguration machine) throws IOException {
    ClusterCapturer capturer = findCapturer(capture.type());
    int numberCount = capturer.countSeriesNumbers();
    String series =
        ServerVersions.parseSeries(
            capturer.queryProgramVersion(capture.type(), machine), numberCount);
    List<String> errors = new ArrayList<>();
    capture
        .unsupported()
        .forEach(text -> errors.add("a trial cannot reproduce the capture: " + text));
    capture.nodes().stream()
        .map(node -> ServerVersions.parseSeries(node.version(), numberCount))
        .distinct()
        .filter(captured -> !captured.equals(series))
        .map(
            captured ->
                "the captured cluster runs %s %s, but this machine's program is %s; name a matching one in binary_directories"
                    .formatted(capture.type(), captured, series))
        .forEach(errors::add);
    UsageException.throwIfAny(errors);
  }

  /**
   * Returns {@code inspection} with what else in {@code capture} rules out a yes. Throws if a trial
   * that waits for replicas would be safer than the captured cluster.
   */
  static ConfigurationInspection applyCapture(
      ClusterCapture capture, ConfigurationInspection inspection) {
    if (inspection.replication().mode() != ReplicationMode.ASYNC) {
      UsageException.throwIfAny(
          capture.outsidePeers().stream()
              .filter(ClusterCapture.Peer::confirmsCommits)
              .map(
                  peer ->
                      peer.description()
                          + " confirms commits that no captured replica may have."
                          + " Capture it as a node if it can be promoted, or else stop it from confirming commits")
              .map(text -> "a trial cannot reproduce the capture: " + text)
              .toList());
    }
    return inspection
        .withCaptureVersion(capture.captureVersion())
        .withMissingInputs(
            Stream.concat(streamMissingInputs(capture), inspection.missingInputs().stream())
                .toList())
        .withCommitOverrides(
            capture.commitOverrides().stream()
                .map(
                    setting -> new CommitOverride(setting.scope(), setting.name(), setting.value()))
                .toList());
  }

  private static Stream<MissingInput> streamMissingInputs(ClusterCapture capture) {
    if (capture.captureVersion() < ClusterCapture.VERSION) {
      return Stream.of(
          new MissingInput(
              "capture",
              "The capture of %s has capture_version %d, which does not show who can confirm commits after a promotion, or which values survive a restart."
                  .formatted(capture.formatDate(), capture.captureVersion()),
              "a new capture, taken with this release"));
    }
    return Stream.concat(
        capture.tmpfsSettings().stream().map(MissingInput::createForTmpfs),
        capture.unreproduced().stream()
            .map(
                text ->
                    new MissingInput(
                        "capture",
                        "A trial does not reproduce that " + text + ".",
                        "a new capture, taken after that is corrected")));
  }

  private static ClusterCapturer findCapturer(String type) {
    return ServerVersions.findCapturer(type)
        .orElseThrow(() -> new UsageException("database.type " + type + " cannot be captured"));
  }
}

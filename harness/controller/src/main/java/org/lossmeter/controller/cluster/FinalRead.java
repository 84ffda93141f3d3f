package org.lossmeter.controller.cluster;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.controller.port.RecordingPort;
import org.lossmeter.recording.observation.ServerObservation;

/** What the complete read after the seal observed besides the rows. */
public record FinalRead(boolean logReadable, List<ServerObservation> servers) {
  /** Limits the wait until the primary has applied its own log. */
  private static final Duration APPLY_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);

  public static CompletableFuture<FinalRead> readNode(
      TrialContext context, RecordingPort recording, String node) {
    Timers timers = context.timers();
    return timers
        .awaitReply(
            context.cluster().prepareFinalRead(node, APPLY_TIMEOUT),
            APPLY_TIMEOUT.plus(REPLY_TIMEOUT))
        .thenCompose(unused -> recording.readRows(node))
        .thenCompose(
            logReadable ->
                timers
                    .collectReplies(
                        context.monitor().listStatuses().stream().map(NodeStatus::node).toList(),
                        REPLY_TIMEOUT,
                        context.cluster()::describeServer)
                    .thenApply(
                        servers -> new FinalRead(logReadable, List.copyOf(servers.values()))));
  }
}

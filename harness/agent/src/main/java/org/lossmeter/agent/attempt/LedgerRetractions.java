package org.lossmeter.agent.attempt;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.lossmeter.common.Durations;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.ledger.LedgerSession;
import org.lossmeter.load.StreamReplay;
import org.lossmeter.network.Dialer;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.Role;

/** Finds an application's late acks in the ledger, which outlasts the events of a lost machine. */
final class LedgerRetractions {
  /** Shorter than the agents' lease, which no poll renews during the read. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  private LedgerRetractions() {}

  /** See {@link org.lossmeter.control.AgentApi#readRetractions}. */
  static List<Event> readEvents(Dialer dialer, Duration majorityTimeout) throws IOException {
    AttemptPlan plan = dialer.getPlan();
    StreamReplay replay = new StreamReplay();
    boolean complete =
        LedgerSession.readStreams(
            plan,
            dialer,
            stream ->
                plan.getProcesses(Role.WORKER).stream()
                    .anyMatch(worker -> stream.startsWith(worker.name() + ".")),
            replay::acceptEntry,
            majorityTimeout,
            READ_TIMEOUT);
    if (!complete && replay.listRetractingStreams().isEmpty()) {
      throw new IOException(
          "no majority of the ledger's nodes replied within " + Durations.format(majorityTimeout));
    }
    String message =
        "the application %s acknowledged a write that it had reported as unanswered or rejected"
            .formatted(plan.settings().load().application());
    return replay.listRetractingStreams().stream()
        .map(
            stream ->
                new Event(
                    stream,
                    EventKinds.APPLICATION_PROBLEM,
                    "",
                    Map.of("message", message, EventKinds.RETRACTION, "true")))
        .toList();
  }
}

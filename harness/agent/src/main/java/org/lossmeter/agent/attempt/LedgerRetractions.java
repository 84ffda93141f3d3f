package org.lossmeter.agent.attempt;

import java.time.Duration;
import java.util.List;
import java.util.Map;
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
  static List<Event> readEvents(Dialer dialer, Duration majorityTimeout) {
    AttemptPlan plan = dialer.getPlan();
    StreamReplay replay = new StreamReplay();
    LedgerSession.readStreams(
        plan,
        dialer,
        stream ->
            plan.getProcesses(Role.WORKER).stream()
                .anyMatch(worker -> stream.startsWith(worker.name() + ".")),
        replay::acceptEntry,
        majorityTimeout,
        READ_TIMEOUT);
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

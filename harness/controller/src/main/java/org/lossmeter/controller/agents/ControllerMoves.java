package org.lossmeter.controller.agents;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.settings.Role;

/**
 * Observes whether the machines that the controller was moved from have failed. The coordinator
 * also moves it from an agent that is only slow, so a move alone is no such evidence.
 */
final class ControllerMoves {
  static final String CONTROLLER = Role.CONTROLLER.formatName(1);

  private final AgentGroup agents;
  private final Timers timers;
  private final AgentContacts contacts;
  private final List<AgentPort> formerAgents;
  private final List<Move> moves = new ArrayList<>();
  private final List<CompletableFuture<Void>> polls = new ArrayList<>();

  /**
   * One move of the controller.
   *
   * @param before the last saved sample of the controller's process
   * @param endMillis when the replacement controller began to observe
   * @param agentLost null until the former agent has replied or is lost
   */
  record Move(ProcessMonitor.Sample before, long endMillis, @Nullable Boolean agentLost) {
    boolean showsRestart(AttemptStatus reply) {
      long knownCount = before.getCount(UnplannedFault.Kind.AGENT_RESTARTED);
      return reply.processes().stream()
          .filter(process -> process.role() == Role.CONTROLLER)
          .anyMatch(
              process ->
                  process.getUnplannedCount(UnplannedFault.Kind.AGENT_RESTARTED) > knownCount);
    }

    UnplannedFault toFault() {
      return new UnplannedFault(
          UnplannedFault.Kind.AGENT_LOST,
          CONTROLLER,
          "it was moved to another agent",
          before.millis(),
          endMillis);
    }
  }

  ControllerMoves(AgentGroup agents, Timers timers) {
    this.agents = agents;
    this.timers = timers;
    this.contacts = new AgentContacts(timers);
    this.formerAgents = agents.listFormerControllerAgents();
  }

  /**
   * The moves that {@code savedMoves} lacks lie between {@code lastSample} and {@code nowMillis}.
   */
  void startPolling(List<Move> savedMoves, ProcessMonitor.Sample lastSample, long nowMillis) {
    Move unsaved = new Move(lastSample, Math.max(lastSample.millis() + 1, nowMillis), null);
    for (int index = 0; index < formerAgents.size(); index++) {
      moves.add(index < savedMoves.size() ? savedMoves.get(index) : unsaved);
      if (moves.get(index).agentLost() == null && !hostsDataPath(formerAgents.get(index))) {
        polls.add(awaitReplyOrLoss(index));
      }
    }
    polls.forEach(timers::superviseTask);
  }

  List<Move> listMoves() {
    return List.copyOf(moves);
  }

  List<CompletableFuture<Void>> listPendingPolls() {
    return polls.stream().filter(poll -> !poll.isDone()).toList();
  }

  /** A fault ends with its move, because the later rounds do not need that machine. */
  List<UnplannedFault> listFaults() {
    return moves.stream()
        .filter(move -> Boolean.TRUE.equals(move.agentLost()))
        .map(Move::toFault)
        .toList();
  }

  /** The loss of such an agent is recorded for those processes, which an external step may hit. */
  private boolean hostsDataPath(AgentPort agent) {
    return agents.listHostedProcesses(agent).stream()
        .filter(process -> !process.equals(CONTROLLER))
        .anyMatch(agents.listNonLedgerProcesses()::contains);
  }

  private CompletableFuture<Void> awaitReplyOrLoss(int index) {
    return timers.repeatUntil(AgentContacts.RETRY_INTERVAL, () -> checkReplyOrLoss(index));
  }

  private CompletableFuture<Boolean> checkReplyOrLoss(int index) {
    return contacts.pollAgent(formerAgents.get(index)).thenApply(reply -> recordPoll(index, reply));
  }

  /** Returns whether the agent of move {@code index} has replied or is lost. */
  private boolean recordPoll(int index, Optional<AttemptStatus> reply) {
    AgentPort agent = formerAgents.get(index);
    if (contacts.isSilent(agent)) {
      return false;
    }
    Move move = moves.get(index);
    boolean lost = contacts.isLost(agent) || reply.filter(move::showsRestart).isPresent();
    moves.set(index, new Move(move.before(), move.endMillis(), lost));
    return true;
  }
}

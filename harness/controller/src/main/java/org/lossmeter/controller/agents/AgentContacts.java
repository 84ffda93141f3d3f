package org.lossmeter.controller.agents;

import java.net.ConnectException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.rules.trial.HarnessFailureRules;

/** Polls agents, and tells those that are lost from those that are only silent so far. */
final class AgentContacts {
  static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /**
   * A longer time between two results is a pause of the controller, and says nothing of an agent.
   */
  private static final long MAX_SILENCE_PER_POLL_NANOS =
      AgentGroup.REPLY_TIMEOUT.plus(RETRY_INTERVAL).toNanos();

  private final Timers timers;
  private final Map<AgentPort, Contact> contacts = new HashMap<>();
  private final Set<AgentPort> lostAgents = new HashSet<>();
  private final Set<AgentPort> repliedAgents = new HashSet<>();
  private final Map<AgentPort, Duration> earlierSilences = new HashMap<>();

  /** The end of an agent's last poll. {@code silence} is null if the agent replied to it. */
  private record Contact(long endNanos, @Nullable Duration silence) {
    /** Returns the silence once a poll from {@code requestNanos} has failed at {@code nowNanos}. */
    Duration extendSilence(long requestNanos, long nowNanos) {
      long addedNanos = Math.min(nowNanos - endNanos, MAX_SILENCE_PER_POLL_NANOS);
      return silence == null
          ? Duration.ofNanos(Math.min(addedNanos, nowNanos - requestNanos))
          : silence.plusNanos(addedNanos);
    }
  }

  AgentContacts(Timers timers) {
    this.timers = timers;
  }

  /** Returns the reply of {@code agent}, and never fails. */
  CompletableFuture<Optional<AttemptStatus>> pollAgent(AgentPort agent) {
    long requestNanos = timers.getNanos();
    return timers
        .awaitReply(agent.getAttempt(), AgentGroup.REPLY_TIMEOUT)
        .handle(
            (reply, failure) -> {
              recordContact(agent, requestNanos, reply, failure);
              return Optional.ofNullable(reply);
            });
  }

  /**
   * Adds {@code silence} from before this controller's first poll, unless the agent has replied.
   */
  void addEarlierSilence(AgentPort agent, Duration silence) {
    if (!repliedAgents.contains(agent)) {
      earlierSilences.put(agent, silence);
    }
  }

  boolean isLost(AgentPort agent) {
    return lostAgents.contains(agent);
  }

  /** Returns whether {@code agent} has stopped replying, and is not lost yet. */
  boolean isSilent(AgentPort agent) {
    Contact contact = contacts.get(agent);
    return contact != null && contact.silence() != null && !lostAgents.contains(agent);
  }

  private void recordContact(
      AgentPort agent,
      long requestNanos,
      @Nullable AttemptStatus reply,
      @Nullable Throwable failure) {
    long nowNanos = timers.getNanos();
    boolean lost;
    if (reply != null) {
      contacts.put(agent, new Contact(nowNanos, null));
      repliedAgents.add(agent);
      earlierSilences.remove(agent);
      lost = !reply.active();
    } else {
      Contact previous = contacts.getOrDefault(agent, new Contact(requestNanos, null));
      Duration silence = previous.extendSilence(requestNanos, nowNanos);
      contacts.put(agent, new Contact(nowNanos, silence));
      lost =
          isRefusal(failure)
              || HarnessFailureRules.isLost(
                  silence.plus(earlierSilences.getOrDefault(agent, Duration.ZERO)));
    }
    if (lost) {
      lostAgents.add(agent);
    } else {
      lostAgents.remove(agent);
    }
  }

  /** A subclass of {@link ConnectException} reports a timeout. */
  private static boolean isRefusal(@Nullable Throwable failure) {
    return failure != null
        && (failure.getClass() == ConnectException.class || isRefusal(failure.getCause()));
  }
}

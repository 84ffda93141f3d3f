package org.lossmeter.report.diagnosis;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lossmeter.common.Durations;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.Numbers;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.cause.LossMechanism;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.report.view.Phrases;

/**
 * Finds why {@code node}, which {@code successor} replaced, acknowledged writes that no replica
 * had.
 */
record UnreplicatedAcks(RoundFacts round, String node, RoleObservation successor) {
  static final LossCause ASYNC =
      LossCause.of(
          LossMechanism.ASYNC_REPLICATION,
          "Replication is async.",
          "The primary acknowledged writes without waiting for a replica, and a stale replica was promoted.",
          "Make each commit wait until a replica has synced it, with no fallback to async.",
          "replication.mode=semi-sync",
          "replication.fallback_timeout=never",
          "replication.ack_point=fsync");

  /** Covers a step's injection, and replies that were already under way. */
  private static final long IN_FLIGHT_MILLIS = 300;

  /** The recorded timeout of a server that never times out, but waits for no absent replica. */
  private static final long NO_REPLICA_FALLBACK_MILLIS = 1;

  /** Covers the intervals at which a server's status and log are polled. */
  static final long POLL_DELAY_MILLIS = 700;

  /** Returns the reason that the node waited for no replica. */
  Optional<LossCause> findCause() {
    return findAsync()
        .or(this::findForcedShutdown)
        .or(this::findNoReplicaWait)
        .or(this::findFallbackAtPromotion)
        .or(this::findFallback)
        .map(cause -> cause.addObservation(describeIsolation()));
  }

  /** Requires at least {@code lostCount} acks that followed a cancel or were a duplicate key. */
  List<LossCause> listClientCauses(long lostCount) {
    long cancelCount =
        round.acks().countAcksAfterCancel(node, round.faultMillis(), round.endMillis());
    long duplicateCount =
        round
            .streamEvents(EventKinds.ACKS_STOPPED, node)
            .filter(event -> RoundFacts.getMillis(event) >= round.faultMillis())
            .mapToLong(event -> event.readNumber("duplicate_keys", 0))
            .sum();
    List<LossCause> causes = new ArrayList<>();
    findCancelledCommit(cancelCount).ifPresent(causes::add);
    if (duplicateCount > 0) {
      causes.add(
          LossCause.of(
              LossMechanism.DUPLICATE_KEY,
              "%s answered the retries of %s with a duplicate-key error."
                  .formatted(node, Numbers.formatCount(duplicateCount, "write")),
              "The clients took the error as proof that the write was saved, but no replica had the row.",
              "After a duplicate key, commit another write and wait for its replication before reporting success.",
              "load.retries=0"));
    }
    return cancelCount + duplicateCount >= lostCount ? causes : List.of();
  }

  private Optional<LossCause> findCancelledCommit(long ackCount) {
    return round
        .findAdapterCause(LossMechanism.CANCELLED_COMMIT, node)
        .filter(cause -> ackCount > 0)
        .map(
            cause ->
                cause
                    .addObservation(
                        "%s acknowledged %s after clients had timed out and sent a cancel."
                            .formatted(node, Numbers.formatCount(ackCount, "write")))
                    .addObservation(describeIsolation()));
  }

  /**
   * Finds acks that the cancel of another client's commit can have caused. Their number is unknown,
   * so this cause applies only by elimination.
   */
  Optional<LossCause> findCancelledGroup() {
    boolean followedCancel =
        round.acks().countAcksAfterCancel(node, round.faultMillis(), round.endMillis()) > 0
            || ((hasImpairedLinks() || round.findIsolation(node).isPresent())
                && hasAckAfterTimeout());
    Optional<LossCause> group = round.findAdapterCause(LossMechanism.CANCELLED_GROUP, node);
    if (group.isEmpty()
        || !followedCancel
        || round.readSetting("load.on_timeout").equals("close")) {
      return Optional.empty();
    }
    return round
        .findAdapterCause(LossMechanism.CANCELLED_COMMIT, node)
        .map(
            cause ->
                new LossCause(
                        cause.mechanism(),
                        group.get().observed(),
                        cause.inferred() + " " + group.get().inferred(),
                        cause.remedy(),
                        cause.overrides())
                    .addObservation(
                        node
                            + " acknowledged writes after clients had timed out and sent a cancel.")
                    .addObservation(describeIsolation()));
  }

  /** Returns whether the node's acks resumed in this round after a gap of {@code load.timeout}. */
  private boolean hasAckAfterTimeout() {
    long timeoutMillis = Durations.parse(round.readSetting("load.timeout")).toMillis();
    List<AckHistory.Interval> intervals =
        round.acks().listIntervals(node::equals, 0, round.endMillis());
    return IntStream.range(1, intervals.size())
        .filter(index -> intervals.get(index).startMillis() >= round.faultMillis())
        .anyMatch(
            index ->
                intervals.get(index).startMillis() - intervals.get(index - 1).endMillis()
                    >= timeoutMillis);
  }

  Optional<LossCause> findTwoPrimaries() {
    return findAcksAfter(successor.millis() + IN_FLIGHT_MILLIS);
  }

  /**
   * A tool that fences no node may leave the old primary a replica that confirms its writes. Those
   * acks cannot be told from replies in flight, so this cause applies only by elimination.
   */
  Optional<LossCause> findUnfencedPromotion() {
    return round.hasBuiltinManager() ? Optional.empty() : findAcksAfter(successor.millis());
  }

  private Optional<LossCause> findAcksAfter(long startMillis) {
    // A later election may make the node the only primary again.
    long untilMillis =
        round.listPromotions().stream()
            .filter(promotion -> promotion.millis() > successor.millis())
            .filter(
                promotion ->
                    promotion.node().equals(node)
                        && (promotion.term() > successor.term()
                            || round.history().listPrimaries(promotion.millis()).size() == 1))
            .mapToLong(promotion -> promotion.millis() - POLL_DELAY_MILLIS)
            .reduce(round.endMillis(), Math::min);
    return round.acks().findLastAck(node, startMillis, untilMillis).stream()
        .mapToObj(
            millis ->
                LossCause.of(
                    LossMechanism.TWO_PRIMARIES,
                    "After %s was promoted, %s acknowledged writes for %s in total, the last one %s after the promotion."
                        .formatted(
                            successor.node(),
                            node,
                            Phrases.formatMillis(
                                AckHistory.Interval.sumMillis(
                                    round
                                        .acks()
                                        .listIntervals(node::equals, successor.millis(), millis))),
                            Phrases.formatMillis(millis - successor.millis())),
                    "Two nodes were writable at once, and only one history survived.",
                    "Fence the old primary before another node is promoted."))
        .findFirst();
  }

  /** Returns whether steps slowed or cut the node's link to every replica before the promotion. */
  boolean hasImpairedLinks() {
    return round
        .streamPeers(node)
        .allMatch(
            peer -> round.streamLinkSteps(node, peer, successor.millis()).findAny().isPresent());
  }

  private Optional<LossCause> findAsync() {
    Optional<LossCause> specific = round.findAdapterCause(LossMechanism.ASYNC_REPLICATION, node);
    if (specific.isPresent() || !round.readSetting("replication.mode").equals("async")) {
      return specific;
    }
    return Optional.of(ASYNC);
  }

  private Optional<LossCause> findForcedShutdown() {
    return round
        .streamLogLines(LossMechanism.FORCED_SHUTDOWN, node)
        .filter(this::isFollowedByAck)
        .findFirst()
        .map(
            event ->
                LossCause.of(
                    LossMechanism.FORCED_SHUTDOWN,
                    round.quoteLog(LossMechanism.FORCED_SHUTDOWN, node),
                    "The shutdown ended the commits' wait for a replica, and they reported success.",
                    "Stop the clients before a shutdown, or use SIGKILL on a primary whose commits are waiting."));
  }

  private Optional<LossCause> findNoReplicaWait() {
    long timeoutMillis = readFallbackMillis();
    boolean ackedBeforeTimeout =
        round.findIsolation(node).stream()
            .anyMatch(
                millis ->
                    round
                        .acks()
                        .findLastAck(
                            node,
                            millis + IN_FLIGHT_MILLIS,
                            timeoutMillis == NO_REPLICA_FALLBACK_MILLIS
                                ? successor.millis()
                                : millis + timeoutMillis - IN_FLIGHT_MILLIS)
                        .isPresent());
    return round
        .findAdapterCause(LossMechanism.NO_REPLICA_WAIT, node)
        .filter(cause -> ackedBeforeTimeout);
  }

  /** Finds a node that was promoted in this round, and had already fallen back by then. */
  private Optional<LossCause> findFallbackAtPromotion() {
    boolean fellBack =
        round.listPromotions().stream()
            .filter(promotion -> promotion.node().equals(node))
            .anyMatch(
                promotion ->
                    round
                        .streamLogLines(LossMechanism.FALLBACK, node)
                        .anyMatch(
                            event ->
                                Math.abs(RoundFacts.getMillis(event) - promotion.millis())
                                    <= 2 * POLL_DELAY_MILLIS));
    return round.findAdapterCause(LossMechanism.FALLBACK, node).filter(cause -> fellBack);
  }

  /** A demotion also switches semi-sync off, so the timeout must have had time to expire. */
  private Optional<LossCause> findFallback() {
    long timeoutMillis = readFallbackMillis();
    return Stream.concat(
            round.streamEvents(EventKinds.FALLBACK_TO_ASYNC, node),
            round.streamLogLines(LossMechanism.FALLBACK, node))
        .filter(event -> timeoutMillis > 0 && isFollowedByAck(event))
        .map(event -> RoundFacts.getMillis(event) - round.faultMillis())
        .filter(delayMillis -> delayMillis >= Math.max(0, timeoutMillis - IN_FLIGHT_MILLIS))
        .findFirst()
        .map(
            delayMillis ->
                LossCause.of(
                        LossMechanism.FALLBACK,
                        "The fallback timeout is %s, and %s fell back to async replication %s after the fault began."
                            .formatted(
                                Phrases.formatMillis(timeoutMillis),
                                node,
                                Phrases.formatMillis(delayMillis)),
                        "After the timeout, the primary acknowledged writes that no replica had.",
                        "Never let the wait for a replica time out. Writes then stop while no replica is reachable.",
                        "replication.fallback_timeout=never")
                    .addObservation(round.quoteLog(LossMechanism.FALLBACK, node)));
  }

  private boolean isFollowedByAck(Event event) {
    return round
        .acks()
        .findLastAck(node, RoundFacts.getMillis(event) - POLL_DELAY_MILLIS, round.endMillis())
        .isPresent();
  }

  /** Returns 0 if the primary never falls back. */
  private long readFallbackMillis() {
    String timeout = round.readSetting("replication.fallback_timeout");
    return timeout.isEmpty() ? 0 : Durations.parse(timeout).toMillis();
  }

  private String describeIsolation() {
    for (long millis : round.findIsolation(node).stream().toArray()) {
      if (round
          .acks()
          .findLastAck(node, millis + IN_FLIGHT_MILLIS, successor.millis())
          .isPresent()) {
        return node + " acknowledged writes after it was cut off from every replica.";
      }
    }
    return hasImpairedLinks()
        ? "The fault impaired the link from " + node + " to every replica."
        : "";
  }
}

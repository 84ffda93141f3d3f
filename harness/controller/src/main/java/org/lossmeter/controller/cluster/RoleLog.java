package org.lossmeter.controller.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.log.ControllerLog;
import org.lossmeter.controller.log.LogKey;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.rules.trial.PrimaryTimeline;
import org.lossmeter.rules.trial.RoleHistory;

/** The role observations of all of an attempt's controllers, stored in the ledger in batches. */
final class RoleLog {
  private final ControllerLog log;
  private final List<RoleObservation> observations = new ArrayList<>();
  private final Map<String, RoleObservation> latestByNode = new TreeMap<>();

  /** Each node's last observation before the current round, and all later ones. */
  private final List<RoleObservation> roundObservations = new ArrayList<>();

  private final Map<Long, PrimaryTimeline> timelinesByStart = new HashMap<>();
  private @Nullable RoleHistory history;
  private CompletableFuture<?> lastDecision = Futures.createCompleted();
  private int batchCount;
  private int savedCount;

  /** The changes after the previous batch. No other change was seen until {@code untilMillis}. */
  record Batch(List<RoleObservation> observations, long untilMillis) {}

  RoleLog(ControllerLog log) {
    this.log = log;
  }

  /**
   * Appends the predecessors' batches to {@code setupRoles}, and returns the time that they cover.
   */
  long recoverObservations(List<RoleObservation> setupRoles) {
    setupRoles.forEach(this::appendChange);
    long untilMillis = 0;
    for (Optional<Batch> batch = log.findRecovered(getNextKey());
        batch.isPresent();
        batch = log.findRecovered(getNextKey())) {
      batch.get().observations().forEach(this::appendChange);
      untilMillis = batch.get().untilMillis();
      batchCount++;
    }
    savedCount = observations.size();
    return untilMillis;
  }

  /** Ignores an {@code observation} that repeats its node's state. */
  void appendChange(RoleObservation observation) {
    RoleObservation latest = latestByNode.get(observation.node());
    if (latest == null || !latest.hasSameState(observation)) {
      latestByNode.put(observation.node(), observation);
      observations.add(observation);
      roundObservations.add(observation);
      discardHistory();
    }
  }

  /** Returns whether there are unsaved changes and no batch is in flight. */
  boolean isBatchDue() {
    return savedCount < observations.size() && lastDecision.isDone();
  }

  /**
   * Batches are decided one after the other, so a replacement controller recovers a prefix of them.
   */
  CompletableFuture<?> saveBatch(long untilMillis) {
    Batch batch =
        new Batch(List.copyOf(observations.subList(savedCount, observations.size())), untilMillis);
    LogKey<Batch> key = getNextKey();
    savedCount = observations.size();
    batchCount++;
    lastDecision = lastDecision.thenCompose(unused -> log.decideValue(key, batch));
    return lastDecision;
  }

  List<RoleObservation> listObservations() {
    return List.copyOf(observations);
  }

  int countObservations() {
    return observations.size();
  }

  /**
   * Drops from the history what the first {@code observationCount} observations have superseded.
   */
  void startRound(int observationCount) {
    List<RoleObservation> earlier =
        roundObservations.subList(
            0, roundObservations.size() - (observations.size() - observationCount));
    Set<String> nodes = new HashSet<>();
    for (int index = earlier.size() - 1; index >= 0; index--) {
      if (!nodes.add(earlier.get(index).node())) {
        earlier.remove(index);
      }
    }
    discardHistory();
  }

  /** Covers only the current round, so that its cost does not grow with the trial. */
  RoleHistory getHistory() {
    if (history == null) {
      history = new RoleHistory(roundObservations);
    }
    return history;
  }

  /** Triggers request a timeline every 10 ms, so it is kept until the history changes. */
  PrimaryTimeline getTimeline(long fromMillis) {
    return timelinesByStart.computeIfAbsent(
        fromMillis, unused -> new PrimaryTimeline(getHistory(), fromMillis, Long.MAX_VALUE));
  }

  private void discardHistory() {
    history = null;
    timelinesByStart.clear();
  }

  /**
   * Returns for how long the nodes were observed in their current roles between {@code fromMillis}
   * and the last gap.
   */
  long measureUnchangedBeforeGap(long fromMillis) {
    Map<String, List<Object>> roleByNode = new HashMap<>();
    long unchangedMillis = 0;
    long startMillis = fromMillis;
    boolean inGap = false;
    for (RoleObservation observation : roundObservations) {
      if (observation.role() == NodeRole.UNOBSERVED) {
        unchangedMillis += inGap ? 0 : Math.max(0, observation.millis() - startMillis);
        inGap = true;
      } else {
        List<Object> role =
            List.of(observation.role(), observation.term(), observation.processIdentity());
        boolean changed = !role.equals(roleByNode.put(observation.node(), role));
        if (changed) {
          unchangedMillis = 0;
        }
        if (changed || inGap) {
          startMillis = Math.max(fromMillis, observation.millis());
        }
        inGap = false;
      }
    }
    return unchangedMillis;
  }

  long getLastChangeMillis() {
    return observations.get(observations.size() - 1).millis();
  }

  private LogKey<Batch> getNextKey() {
    return new LogKey<>("roles/" + batchCount, Batch.class);
  }
}

package org.lossmeter.simulation.database;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.lossmeter.database.replication.DatabaseNode;
import org.lossmeter.database.replication.NodeReport;
import org.lossmeter.database.replication.WriteSession;
import org.lossmeter.simulation.kernel.Simulator;

/** Submits the writes of a simulation and checks the nodes against the acks that they gave. */
final class Invariants {

  private record Ack(int writeId, long term, long listLength) {}

  private record Promotion(String node, long term, Set<Integer> loggedWriteIds) {}

  private final InjectedBug bug;
  private final List<Ack> acks = new ArrayList<>();
  private final TreeMap<Long, Promotion> promotions = new TreeMap<>();
  private final Map<String, Long> highestTerms = new HashMap<>();
  private int nextWriteId;

  Invariants(InjectedBug bug) {
    this.bug = bug;
  }

  int getAckCount() {
    return acks.size();
  }

  int getPromotionCount() {
    return promotions.size();
  }

  boolean containsEveryAck(Set<Integer> writeIds) {
    return acks.stream().allMatch(ack -> writeIds.contains(ack.writeId()));
  }

  void resetHighestTerm(SimulatedNode node) {
    highestTerms.remove(node.getName());
  }

  /** Sends a write with a new ID to {@code node}, which must be primary. */
  void submitWrite(SimulatedNode node) throws IOException {
    int writeId = nextWriteId++;
    long term = node.getDatabase().createReport().term();
    WriteSession session =
        new WriteSession() {
          @Override
          public void acknowledgeWrite(long listLength) {
            Ack ack = new Ack(writeId, term, listLength);
            acks.add(ack);
            promotions
                .tailMap(term, false)
                .values()
                .forEach(promotion -> checkAckSurvives(ack, promotion));
          }

          @Override
          public void abortWrites() {
            // A write without an ack may be present or absent.
          }
        };
    WriteIds.submitWrite(node.getDatabase().getPrimaryRole(), writeId, session);
  }

  /** Runs after every event, for each running node. */
  void checkNode(SimulatedNode node) throws IOException {
    NodeReport report = node.getDatabase().createReport();
    long received = report.received().offset();
    require(
        report.synced().offset() <= received && report.applied().offset() <= received,
        "position beyond the log",
        report);
    require(
        report.term() == highestTerms.merge(node.getName(), report.term(), Math::max),
        "term decreased",
        report);
    if (!report.primary()) {
      return;
    }
    if (!promotions.containsKey(report.term())) {
      Promotion promotion =
          new Promotion(node.getName(), report.term(), readLoggedWrites(node.getDatabase()));
      promotions.put(report.term(), promotion);
      List<Ack> earlierAcks = acks.stream().filter(ack -> ack.term() < report.term()).toList();
      earlierAcks.forEach(ack -> checkAckSurvives(ack, promotion));
      node.getScheduler().scheduleTask(0, () -> startFinalRead(node, report.term(), earlierAcks));
    }
    require(
        promotions.get(report.term()).node().equals(node.getName()),
        "two primaries in one term",
        report);
  }

  /** Checks a node that has applied all of the last primary's log. */
  void checkConvergedNode(DatabaseNode database, DatabaseNode primary) throws IOException {
    List<Integer> log = WriteIds.readLog(database);
    NodeReport report = database.createReport();
    List<Integer> primaryLog = WriteIds.readLog(primary);
    require(
        hasSuffix(log, primaryLog) || hasSuffix(primaryLog, log),
        "log differs from the primary's",
        report);
    Map<Byte, List<Integer>> state = WriteIds.readState(database);
    require(state.equals(WriteIds.readState(primary)), "state differs from the primary's", report);
    long recordCount = report.received().recordCount();
    require(WriteIds.readStateIds(database).size() == recordCount, "duplicate record", report);
    require(
        state.values().stream().mapToLong(List::size).sum() == recordCount
            && (database.getLog().getStartOffset() > 0 || log.size() == recordCount),
        "state differs from the log",
        report);
    log.stream()
        .collect(Collectors.groupingBy(writeId -> WriteIds.selectKey(writeId)[0]))
        .forEach(
            (key, writeIds) ->
                require(
                    hasSuffix(state.getOrDefault(key, List.of()), writeIds),
                    "state differs from the log",
                    report));
    checkState(database, acks);
  }

  /** Reads a new primary as the harness does: as soon as it reports that its log is applied. */
  private void startFinalRead(SimulatedNode node, long term, List<Ack> expectedAcks)
      throws IOException {
    NodeReport report = node.getDatabase().createReport();
    if (!report.primary() || report.term() != term) {
      return;
    }
    if (report.logApplied() || bug == InjectedBug.READ_BEFORE_APPLY) {
      checkState(node.getDatabase(), expectedAcks);
    } else {
      node.getScheduler()
          .scheduleTask(Simulator.MILLISECOND, () -> startFinalRead(node, term, expectedAcks));
    }
  }

  /** The state stands in for the purged part of the log. */
  private static Set<Integer> readLoggedWrites(DatabaseNode database) throws IOException {
    Set<Integer> writeIds = new HashSet<>(WriteIds.readLog(database));
    if (database.getLog().getStartOffset() > 0) {
      writeIds.addAll(WriteIds.readStateIds(database));
    }
    return writeIds;
  }

  private static boolean hasSuffix(List<Integer> list, List<Integer> suffix) {
    return list.size() >= suffix.size()
        && list.subList(list.size() - suffix.size(), list.size()).equals(suffix);
  }

  private static void checkAckSurvives(Ack ack, Promotion promotion) {
    require(
        promotion.loggedWriteIds().contains(ack.writeId()),
        "ack missing from a later primary's log",
        ack);
  }

  private static void checkState(DatabaseNode database, List<Ack> expectedAcks) throws IOException {
    Map<Byte, List<Integer>> state = WriteIds.readState(database);
    for (Ack ack : expectedAcks) {
      List<Integer> list = state.getOrDefault(WriteIds.selectKey(ack.writeId())[0], List.of());
      require(
          list.size() >= ack.listLength() && list.get((int) ack.listLength() - 1) == ack.writeId(),
          "ack missing from the state",
          ack);
    }
  }

  private static void require(boolean condition, String violation, Object evidence) {
    if (!condition) {
      throw new AssertionError(violation + ": " + evidence);
    }
  }
}

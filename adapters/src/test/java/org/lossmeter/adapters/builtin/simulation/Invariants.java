package org.lossmeter.adapters.builtin.simulation;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.FrameReader;
import org.lossmeter.database.log.LogBatch;
import org.lossmeter.database.replication.DatabaseNode;
import org.lossmeter.database.replication.NodeReport;
import org.lossmeter.database.replication.WriteSession;
import org.lossmeter.database.runtime.IoTask;
import org.lossmeter.database.state.ListRange;

/** Submits the writes of a simulation and checks the nodes against the acks that they gave. */
final class Invariants {
  private static final int KEY_COUNT = 7;

  private record Ack(int writeId, long term, long listLength) {}

  private record Promotion(String node, long term, Set<Integer> loggedWriteIds) {}

  private final Simulation simulation;
  private final List<Ack> acks = new ArrayList<>();
  private final TreeMap<Long, Promotion> promotions = new TreeMap<>();
  private final Map<String, Long> highestTerms = new HashMap<>();
  private int nextWriteId;

  Invariants(Simulation simulation) {
    this.simulation = simulation;
  }

  int getAckCount() {
    return acks.size();
  }

  int getPromotionCount() {
    return promotions.size();
  }

  void resetHighestTerm(SimulatedNode node) {
    highestTerms.remove(node.getName());
  }

  /** Sends a write with a new ID to {@code node}, which must be primary. */
  void submitWrite(SimulatedNode node, IoTask ackListener) throws IOException {
    int writeId = nextWriteId++;
    long term = node.getDatabase().createReport().term();
    ByteSlices request = new ByteSlices();
    for (byte[] field :
        List.of(selectKey(writeId), ByteBuffer.allocate(Integer.BYTES).putInt(writeId).array())) {
      int offset = request.reserveSlice(field.length);
      System.arraycopy(field, 0, request.getArray(), offset, field.length);
    }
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
            node.getProcess().scheduleTask(0, ackListener);
          }

          @Override
          public void abortWrites() {
            // A write without an ack may be present or absent.
          }
        };
    node.getDatabase().getPrimaryRole().submitWrite(session, request, 0);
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
          new Promotion(node.getName(), report.term(), new HashSet<>(readLog(node.getDatabase())));
      promotions.put(report.term(), promotion);
      List<Ack> earlierAcks = acks.stream().filter(ack -> ack.term() < report.term()).toList();
      earlierAcks.forEach(ack -> checkAckSurvives(ack, promotion));
      node.getProcess().scheduleTask(0, () -> startFinalRead(node, report.term(), earlierAcks));
    }
    require(
        promotions.get(report.term()).node().equals(node.getName()),
        "two primaries in one term",
        report);
  }

  /** Checks a node that has applied all of the last primary's log. */
  void checkConvergedNode(DatabaseNode database, DatabaseNode primary) throws IOException {
    List<Integer> log = readLog(database);
    NodeReport report = database.createReport();
    require(log.equals(readLog(primary)), "log differs from the primary's", report);
    require(new HashSet<>(log).size() == log.size(), "duplicate record", report);
    Map<Byte, List<Integer>> expected =
        log.stream().collect(Collectors.groupingBy(writeId -> selectKey(writeId)[0]));
    require(readState(database).equals(expected), "state differs from the log", report);
    checkState(database, acks);
  }

  /** Reads a new primary as the harness does: a barrier write first, then the state. */
  private void startFinalRead(SimulatedNode node, long term, List<Ack> expectedAcks)
      throws IOException {
    IoTask readTask =
        () -> {
          if (node.isPrimary() && node.getDatabase().createReport().term() == term) {
            checkState(node.getDatabase(), expectedAcks);
          }
        };
    if (simulation.getBug() == InjectedBug.READ_BEFORE_APPLY) {
      readTask.run();
    } else if (node.isPrimary()) {
      submitWrite(node, readTask);
    }
  }

  private static void checkAckSurvives(Ack ack, Promotion promotion) {
    require(
        promotion.loggedWriteIds().contains(ack.writeId()),
        "ack missing from a later primary's log",
        ack);
  }

  private static void checkState(DatabaseNode database, List<Ack> expectedAcks) throws IOException {
    Map<Byte, List<Integer>> state = readState(database);
    for (Ack ack : expectedAcks) {
      List<Integer> list = state.getOrDefault(selectKey(ack.writeId())[0], List.of());
      require(
          list.size() >= ack.listLength() && list.get((int) ack.listLength() - 1) == ack.writeId(),
          "ack missing from the state",
          ack);
    }
  }

  /** Half of the writes go to key 0. */
  private static byte[] selectKey(int writeId) {
    return new byte[] {(byte) (Integer.numberOfTrailingZeros(writeId) % KEY_COUNT)};
  }

  private static List<Integer> readLog(DatabaseNode database) throws IOException {
    List<Integer> writeIds = new ArrayList<>();
    byte[] content = new byte[(int) database.getLog().getEnd().offset()];
    FrameReader.readFully(database.getLog().getFile(), ByteBuffer.wrap(content), 0);
    ByteReader frames = new ByteReader(content);
    while (frames.hasRemaining()) {
      LogBatch.readFrom(frames)
          .readRecords(
              (key, keyOffset, keyLength, value, valueOffset, valueLength) ->
                  writeIds.add(ByteBuffer.wrap(value).getInt(valueOffset)));
    }
    return writeIds;
  }

  private static Map<Byte, List<Integer>> readState(DatabaseNode database) throws IOException {
    Map<Byte, List<Integer>> lists = new HashMap<>();
    for (int keyId = 0; keyId < database.getState().getKeyCount(); keyId++) {
      byte[] key = database.getState().getKey(keyId);
      List<Integer> writeIds = new ArrayList<>();
      ListRange range = database.getState().readRange(key, 0, -1);
      for (ByteReader values = range.pollValues(); values != null; values = range.pollValues()) {
        while (values.hasRemaining()) {
          writeIds.add(values.readSlice(values.readSize()).readInt());
        }
      }
      lists.put(key[0], writeIds);
    }
    return lists;
  }

  private static void require(boolean condition, String violation, Object evidence) {
    if (!condition) {
      throw new AssertionError(violation + ": " + evidence);
    }
  }
}

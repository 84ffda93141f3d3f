package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.CorruptRow;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RowScan;
import org.lossmeter.result.Anomaly;
import org.lossmeter.result.Counts;
import org.lossmeter.result.LossWindow;
import org.lossmeter.result.LossWindow.LostRange;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.result.WriteClass;

class ReconcilerTest {
  private enum Location {
    STATE,
    LOG_ONLY,
    NEITHER
  }

  /** One write of the naive model, which keeps no ranges. */
  private record ModelWrite(int clientId, long sequence, Outcome outcome, Location location) {
    WriteClass classifyWrite() {
      return switch (location) {
        case STATE -> WriteClass.PRESENT;
        case LOG_ONLY -> WriteClass.INDETERMINATE;
        case NEITHER ->
            outcome == Outcome.ACKNOWLEDGED ? WriteClass.LOST : WriteClass.INDETERMINATE;
      };
    }
  }

  @Property(seed = "17", tries = 300)
  void matchesNaiveModelIdentityByIdentity(@ForAll long seed) {
    RecordingBuilder builder = new RecordingBuilder();
    List<ModelWrite> writes = generateWrites(new Random(seed), builder);

    Classification classification = new Classification(new Rounds(builder.build()));
    TrialResult result = builder.reconcile();

    for (ModelWrite write : writes) {
      assertThat(
              Arrays.stream(WriteClass.values())
                  .filter(
                      writeClass ->
                          classification
                              .getIdentities(writeClass)
                              .contains(write.clientId(), write.sequence())))
          .containsExactly(write.classifyWrite());
    }
    assertThat(result.counts()).isEqualTo(countModel(writes));
    assertThat(result.lossBounds().upper())
        .isEqualTo(
            countAbsent(writes, Outcome.ACKNOWLEDGED) + countAbsent(writes, Outcome.UNCOVERED));
    for (TrialResult.ClientCounts client : result.clients()) {
      assertThat(client.counts())
          .isEqualTo(
              countModel(
                  writes.stream().filter(write -> write.clientId() == client.clientId()).toList()));
    }
    assertThat(result.lossWindows().stream().flatMap(ReconcilerTest::expandWindow))
        .containsExactlyInAnyOrderElementsOf(
            writes.stream().filter(write -> write.classifyWrite() == WriteClass.LOST).toList());
  }

  @ParameterizedTest
  @CsvSource({"ACKNOWLEDGED,4", "REJECTED,0"})
  void countsLogOnlyWritesAsIndeterminate(Outcome outcome, long expectedUpperBound) {
    RecordingBuilder builder =
        new RecordingBuilder()
            .addPresent(1, 1, 96, Outcome.ACKNOWLEDGED)
            .addAbsent(1, 97, 100, outcome);
    builder.log.add(1, 97, 100);

    TrialResult result = builder.reconcile();

    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.counts().indeterminate()).isEqualTo(4);
    assertThat(result.lossBounds()).isEqualTo(new LossBounds(0, expectedUpperBound));
    assertThat(result.anomalies()).extracting(Anomaly::kind).containsExactly(Anomaly.Kind.LOG_ONLY);
  }

  @Test
  void findsNoAnomalyInUnansweredCommitThatIsOnlyLogged() {
    RecordingBuilder builder = new RecordingBuilder().addAbsent(1, 1, 4, Outcome.UNANSWERED);
    builder.log.add(1, 1, 4);

    TrialResult result = builder.reconcile();

    assertThat(result.counts().unansweredLogOnly()).isEqualTo(4);
    assertThat(result.lossBounds()).isEqualTo(new LossBounds(0, 0));
    assertThat(result.anomalies()).isEmpty();
  }

  @Test
  void uncoveredCommitThatIsOnlyLoggedRaisesTheUpperBound() {
    RecordingBuilder builder = new RecordingBuilder().addAbsent(1, 1, 4, Outcome.UNCOVERED);
    builder.log.add(1, 1, 4);

    TrialResult result = builder.reconcile();

    assertThat(result.reasons()).contains(Reason.UNCOVERED_ABSENT);
    assertThat(result.lossBounds()).isEqualTo(new LossBounds(0, 4));
    assertThat(result.anomalies()).isEmpty();
  }

  @Test
  void findsNoAnomalyInPurgedLog() {
    RecordingBuilder builder =
        new RecordingBuilder()
            .addAbsent(1, 1, 60, Outcome.ACKNOWLEDGED)
            .addPresent(1, 61, 100, Outcome.ACKNOWLEDGED);
    builder.state.add(1, 1, 60);
    Recording complete = builder.build();
    Recording purged =
        new Recording(
            complete.trial().markLogPurged(),
            complete.events(),
            complete.outcomes(),
            complete.markers(),
            complete.state(),
            complete.log());

    assertThat(Reconciler.reconcile(complete).anomalies())
        .extracting(Anomaly::kind)
        .containsExactly(Anomaly.Kind.STATE_ONLY);
    assertThat(Reconciler.reconcile(purged).anomalies()).isEmpty();
  }

  @Test
  void computesOffsetsFromReferenceMarkerOnly() {
    RecordingBuilder builder =
        new RecordingBuilder()
            .addPresent(1, 1, 94, Outcome.ACKNOWLEDGED)
            .addAbsent(1, 95, 100, Outcome.ACKNOWLEDGED)
            .addAbsent(1, 101, 101, Outcome.UNANSWERED)
            .addAbsent(1, 102, 104, Outcome.ACKNOWLEDGED)
            .addAbsent(2, 1, 2, Outcome.ACKNOWLEDGED);
    builder.markers.addAll(
        List.of(
            new Marker(1, "delay", 10, 11),
            new Marker(1, "fault", 100, 103),
            new Marker(2, "delay", 0, 1)));

    assertThat(builder.reconcile().lossWindows())
        .containsExactly(
            new LossWindow(
                1,
                1,
                9,
                100L,
                103L,
                3L,
                List.of(new LostRange(95, 100, -5L, 0L), new LostRange(102, 104, 2L, 4L)),
                null),
            new LossWindow(
                2, 1, 2, null, null, null, List.of(new LostRange(1, 2, null, null)), null));
  }

  @Test
  void listsEachAnomalyByIdentity() {
    RecordingBuilder builder =
        new RecordingBuilder()
            .addAbsent(1, 1, 2, Outcome.ACKNOWLEDGED)
            .addPresent(1, 3, 3, Outcome.ACKNOWLEDGED)
            .addAbsent(1, 5, 5, Outcome.ACKNOWLEDGED)
            .addPresent(1, 6, 6, Outcome.REJECTED);
    builder.log.add(1, 1, 1);
    builder.state.add(1, 2, 2);
    builder.log.add(1, 4, 4);
    builder.state.add(1, 4, 4);
    IdentitySet duplicates = new IdentitySet();
    duplicates.add(1, 3, 3);
    RowScan state =
        new RowScan(builder.state, duplicates, List.of(new CorruptRow(1, 5, "61")), 1, 6);

    TrialResult result =
        Reconciler.reconcile(
            new Recording(
                builder.build().trial(),
                List.of(),
                builder.outcomes,
                List.of(),
                state,
                RowScan.of(builder.log)));

    assertThat(result.anomalies())
        .containsExactly(
            createAnomaly(Anomaly.Kind.LOG_ONLY, 1),
            createAnomaly(Anomaly.Kind.STATE_ONLY, 2),
            createAnomaly(Anomaly.Kind.DUPLICATE, 3),
            createAnomaly(Anomaly.Kind.UNEXPECTED, 4),
            createAnomaly(Anomaly.Kind.CORRUPT, 5),
            createAnomaly(Anomaly.Kind.REJECTED_PRESENT, 6));
    assertThat(result.lossWindows().get(0).ranges())
        .as("only the corrupt row is lost")
        .containsExactly(new LostRange(5, 5, null, null));
  }

  @Test
  void listsEveryRangeUpToTheCapAndThenStatesWhatIsOmitted() {
    RecordingBuilder builder = new RecordingBuilder();
    for (long sequence = 1; sequence < 100_000; sequence += 2) {
      builder.addAbsent(1, sequence, sequence, Outcome.ACKNOWLEDGED);
      builder.addPresent(3, sequence, sequence, Outcome.REJECTED);
    }
    builder.markers.add(new Marker(1, "fault", 1, 1));
    assertThat(builder.reconcile().lossWindows().get(0).ranges()).hasSize(50_000);
    assertThat(builder.reconcile().anomalies().get(0).omittedRangeCount()).isNull();

    TrialResult result =
        builder
            .addAbsent(2, 1, 7, Outcome.ACKNOWLEDGED)
            .addPresent(4, 1, 2, Outcome.REJECTED)
            .reconcile();

    assertThat(result.lossWindows().get(0).ranges()).hasSize(25_000);
    assertThat(result.lossWindows())
        .extracting(LossWindow::omitted)
        .containsExactly(
            new LossWindow.OmittedRanges(
                25_000, 25_000, new LostRange(50_001, 99_999, 50_000L, 99_998L)),
            null);
    Anomaly anomaly = result.anomalies().get(0);
    assertThat(anomaly.count()).isEqualTo(50_002);
    assertThat(anomaly.identities()).hasSize(50_000);
    assertThat(anomaly.omittedRangeCount()).isEqualTo(1);
  }

  @Test
  void countsBeyondThirtyTwoBits() {
    Counts counts =
        new RecordingBuilder()
            .addPresent(1, 1, 5_000_000_000L, Outcome.ACKNOWLEDGED)
            .addAbsent(2, 1, 6_000_000_000L, Outcome.ACKNOWLEDGED)
            .reconcile()
            .counts();

    assertThat(counts.issued()).isEqualTo(11_000_000_000L);
    assertThat(counts.lost()).isEqualTo(6_000_000_000L);
  }

  private static Anomaly createAnomaly(Anomaly.Kind kind, long sequence) {
    return new Anomaly(kind, 1, List.of(new IdentityRange(1, sequence, sequence)), null);
  }

  private static Stream<ModelWrite> expandWindow(LossWindow window) {
    return window.ranges().stream()
        .flatMapToLong(range -> LongStream.rangeClosed(range.firstSequence(), range.lastSequence()))
        .mapToObj(
            sequence ->
                new ModelWrite(
                    window.clientId(), sequence, Outcome.ACKNOWLEDGED, Location.NEITHER));
  }

  private static List<ModelWrite> generateWrites(Random random, RecordingBuilder builder) {
    List<ModelWrite> writes = new ArrayList<>();
    for (int clientId = 1; clientId <= 4; clientId++) {
      for (long sequence = random.nextInt(60); sequence > 0; sequence--) {
        boolean inState = random.nextInt(3) == 0;
        boolean inLog = random.nextInt(3) == 0;
        if (inState) {
          builder.state.add(clientId, sequence, sequence);
        }
        if (inLog) {
          builder.log.add(clientId, sequence, sequence);
        }
        if (random.nextInt(10) > 0) {
          writes.add(
              new ModelWrite(
                  clientId,
                  sequence,
                  random.nextBoolean()
                      ? Outcome.ACKNOWLEDGED
                      : List.of(Outcome.values()).get(random.nextInt(4)),
                  inState ? Location.STATE : inLog ? Location.LOG_ONLY : Location.NEITHER));
        }
      }
    }
    Collections.shuffle(writes, random);
    writes.forEach(
        write ->
            builder.outcomes.add(
                write.clientId(),
                write.sequence(),
                write.sequence(),
                write.outcome(),
                "database-" + random.nextInt(2)));
    return writes;
  }

  private static Counts countModel(List<ModelWrite> writes) {
    List<WriteClass> classes = writes.stream().map(ModelWrite::classifyWrite).toList();
    return new Counts(
        writes.size(),
        Collections.frequency(classes, WriteClass.PRESENT),
        Collections.frequency(classes, WriteClass.LOST),
        Collections.frequency(classes, WriteClass.INDETERMINATE),
        countCell(writes, Outcome.ACKNOWLEDGED, Location.STATE),
        countCell(writes, Outcome.ACKNOWLEDGED, Location.LOG_ONLY),
        countCell(writes, Outcome.UNANSWERED, Location.STATE),
        countAbsent(writes, Outcome.UNANSWERED),
        countCell(writes, Outcome.UNANSWERED, Location.LOG_ONLY),
        countCell(writes, Outcome.REJECTED, Location.STATE),
        countAbsent(writes, Outcome.REJECTED),
        countCell(writes, Outcome.REJECTED, Location.LOG_ONLY),
        countCell(writes, Outcome.UNCOVERED, Location.STATE),
        countAbsent(writes, Outcome.UNCOVERED),
        countCell(writes, Outcome.UNCOVERED, Location.LOG_ONLY));
  }

  private static long countAbsent(List<ModelWrite> writes, Outcome outcome) {
    return countCell(writes, outcome, Location.LOG_ONLY)
        + countCell(writes, outcome, Location.NEITHER);
  }

  private static long countCell(List<ModelWrite> writes, Outcome outcome, Location location) {
    return writes.stream()
        .filter(write -> write.outcome() == outcome && write.location() == location)
        .count();
  }
}

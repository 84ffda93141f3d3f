package org.lossmeter.load.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.lossmeter.load.StreamReplay;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.OutcomeRange;
import org.lossmeter.recording.RangeSet;
import org.lossmeter.recording.history.AckOrigin;

class StreamReplayTest {
  private static final String WORKER = "worker-1.1";
  private static final String RELEASE = "release.worker-1.1";

  private final StreamReplay replay = new StreamReplay();

  private void appendEntry(String stream, Consumer<EntryWriter> records) {
    EntryWriter writer = new EntryWriter(entry -> replay.acceptEntry(stream, entry));
    records.accept(writer);
    writer.flushEntries();
  }

  private static Consumer<EntryWriter> createRecord(RecordType type, int clientId, long number) {
    return writer -> writer.writeRecord(type, clientId, number);
  }

  /** Reserves 10 numbers and acknowledges the first 4. */
  private void appendFirstEntry(String stream, int clientId) {
    appendEntry(
        stream,
        createRecord(RecordType.RESERVE, clientId, 10)
            .andThen(
                writer ->
                    writer.writeOrigin(clientId, new AckOrigin("database-1", "process-1", "1")))
            .andThen(createRecord(RecordType.ACKNOWLEDGED, clientId, 4)));
  }

  @Test
  void assignsCountsToConsecutiveRangesWhenReleaseComesFirst() {
    appendEntry(RELEASE, createRecord(RecordType.RELEASE, 1, 9));
    appendFirstEntry(WORKER, 1);
    appendEntry(WORKER, createRecord(RecordType.UNANSWERED, 1, 2));
    appendEntry(
        WORKER, writer -> writer.writeOrigin(1, new AckOrigin("database-2", "process-1", "1")));
    appendEntry(WORKER, createRecord(RecordType.REJECTED, 1, 1));
    assertThat(replay.buildOutcomes().streamRanges())
        .containsExactly(
            new OutcomeRange(1, 1, 4, Outcome.ACKNOWLEDGED, "database-1"),
            new OutcomeRange(1, 5, 6, Outcome.UNANSWERED, "database-1"),
            new OutcomeRange(1, 7, 7, Outcome.REJECTED, "database-2"),
            new OutcomeRange(1, 8, 9, Outcome.UNCOVERED, ""));
  }

  @Test
  void selectsOutcomesOfDeadWorkerBeforeAndAfterItsRelease() {
    IdentitySet selection = new IdentitySet();
    selection.add(1, 3, RangeSet.MAX_VALUE);
    appendFirstEntry(WORKER, 1);
    OutcomeRange acks = new OutcomeRange(1, 3, 4, Outcome.ACKNOWLEDGED, "database-1");
    assertThat(replay.selectOutcomes(selection).streamRanges())
        .containsExactly(acks, new OutcomeRange(1, 5, 10, Outcome.UNCOVERED, ""));
    appendEntry(RELEASE, createRecord(RecordType.RELEASE, 1, 6));
    assertThat(replay.selectOutcomes(selection).streamRanges())
        .containsExactly(acks, new OutcomeRange(1, 5, 6, Outcome.UNCOVERED, ""));
  }

  @Test
  void ignoresReleaseBelowMarker() {
    appendFirstEntry(WORKER, 1);
    appendEntry(WORKER, writer -> writer.writeMarker(new Marker(1, "fault", 4, 7)));
    appendEntry(RELEASE, createRecord(RecordType.RELEASE, 1, 6));
    assertThat(replay.buildOutcomes().getIssued().getCardinality()).isEqualTo(10);
  }

  static Stream<Arguments> listInconsistencies() {
    Consumer<EntryWriter> marker = writer -> writer.writeMarker(new Marker(1, "fault", 1, 2));
    return Stream.of(
        Arguments.of(
            "reserves only through 10", WORKER, createRecord(RecordType.ACKNOWLEDGED, 1, 7)),
        Arguments.of("reserves only through 10", RELEASE, createRecord(RecordType.RELEASE, 1, 11)),
        Arguments.of(
            "reserves only through 0",
            "release.worker-2.1",
            createRecord(RecordType.RELEASE, 1, 5)),
        Arguments.of("has 0 outcomes", WORKER, createRecord(RecordType.REJECTED, 1, 0)),
        Arguments.of(
            "from node \"\"",
            WORKER,
            createRecord(RecordType.RESERVE, 2, 1)
                .andThen(createRecord(RecordType.ACKNOWLEDGED, 2, 1))),
        Arguments.of("overflow", WORKER, createRecord(RecordType.RESERVE, 1, Long.MAX_VALUE)),
        Arguments.of(
            "drained at sequence number 5", WORKER, createRecord(RecordType.RELEASE, 1, 5)),
        Arguments.of(
            "after its release",
            WORKER,
            createRecord(RecordType.RELEASE, 1, 4)
                .andThen(createRecord(RecordType.ACKNOWLEDGED, 1, 1))),
        Arguments.of("two markers", WORKER, marker.andThen(marker)),
        Arguments.of("in a release stream", RELEASE, createRecord(RecordType.ACKNOWLEDGED, 1, 1)),
        Arguments.of("overlaps", "worker-2.1", createRecord(RecordType.RESERVE, 1, 1)),
        Arguments.of(
            "appears in the ledger streams", "worker-2.1", createRecord(RecordType.RELEASE, 1, 0)));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listInconsistencies")
  void refusesInconsistentStreams(
      String expectedMessage, String stream, Consumer<EntryWriter> records) {
    appendFirstEntry(WORKER, 1);
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> {
              appendEntry(stream, records);
              replay.buildOutcomes();
            })
        .withMessageContaining(expectedMessage);
    assertThatIllegalArgumentException().isThrownBy(replay::buildOutcomes);
  }

  @Test
  void acceptsStreamsFromDifferentThreads() {
    IntStream.rangeClosed(1, 8)
        .mapToObj(
            number ->
                CompletableFuture.runAsync(
                    () ->
                        IntStream.range(0, 2_000)
                            .forEach(
                                index ->
                                    appendFirstEntry(
                                        "worker-" + number + ".1", number * 2_000 + index)),
                    task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);
    assertThat(replay.buildOutcomes().getIdentities(Outcome.ACKNOWLEDGED).getCardinality())
        .isEqualTo(8 * 2_000 * 4);
  }
}

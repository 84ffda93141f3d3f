package org.lossmeter.load.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Positive;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.lossmeter.load.StreamReplay;
import org.lossmeter.recording.Marker;

class EntryCodecTest {
  @Property(seed = "1", tries = 300)
  void numbersRoundTrip(
      @ForAll RecordType type,
      @ForAll @Positive int clientId,
      @ForAll @Size(min = 1) List<@LongRange(min = 0) Long> numbers) {
    List<byte[]> entries = new ArrayList<>();
    EntryWriter writer = new EntryWriter(entries::add);
    numbers.forEach(number -> writer.writeRecord(type, clientId, number));
    writer.flushEntries();

    EntryReader reader = new EntryReader(entries.get(0));
    for (long expected : numbers) {
      assertThat(reader.nextRecord()).isTrue();
      assertThat(reader.getType()).isEqualTo(type);
      assertThat(reader.getClientId()).isEqualTo(clientId);
      assertThat(reader.readNumber()).isEqualTo(expected);
    }
    assertThat(reader.nextRecord()).isFalse();
  }

  @Property(seed = "2", tries = 200)
  void markerRoundTripsAndEveryTruncationIsRefused(
      @ForAll @Positive int clientId, @ForAll String step, @ForAll @LongRange(min = 0) long after) {
    Marker expected = new Marker(clientId, step, after / 2, after);
    List<byte[]> entries = new ArrayList<>();
    EntryWriter writer = new EntryWriter(entries::add);
    writer.writeMarker(expected);
    writer.flushEntries();

    assertThat(readMarker(entries.get(0))).isEqualTo(expected);
    for (int length = 1; length < entries.get(0).length; length++) {
      byte[] prefix = Arrays.copyOf(entries.get(0), length);
      assertThatIllegalArgumentException().isThrownBy(() -> readMarker(prefix));
    }
  }

  @Property(seed = "3", tries = 3_000)
  void arbitraryBytesReplayOrAreRefused(@ForAll @Size(max = 24) byte[] entry) {
    StreamReplay replay = new StreamReplay();
    Throwable failure =
        catchThrowable(
            () -> {
              replay.acceptEntry("worker-1.1", entry);
              replay.buildOutcomes();
            });
    assertThat(failure == null || failure instanceof IllegalArgumentException)
        .as("failure %s", failure)
        .isTrue();
  }

  @Test
  void splitsLargeBatchAndCallsSinkOnlyOnFlush() {
    List<byte[]> entries = new ArrayList<>();
    EntryWriter writer = new EntryWriter(entries::add);
    for (int index = 0; index < 400_000; index++) {
      writer.writeRecord(RecordType.RESERVE, 1_000, 3);
    }
    assertThat(entries).isEmpty();
    writer.flushEntries();

    assertThat(entries)
        .hasSize((int) writer.getEntryCount())
        .allMatch(entry -> entry.length < 1 << 20);
    StreamReplay replay = new StreamReplay();
    entries.forEach(entry -> replay.acceptEntry("worker-1.1", entry));
    assertThat(replay.buildOutcomes().getIssued().getCardinality()).isEqualTo(1_200_000);
  }

  private static Marker readMarker(byte[] entry) {
    EntryReader reader = new EntryReader(entry);
    reader.nextRecord();
    return new Marker(
        reader.getClientId(), reader.readText(), reader.readNumber(), reader.readNumber());
  }
}

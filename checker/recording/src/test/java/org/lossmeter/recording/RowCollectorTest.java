package org.lossmeter.recording;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.KnownIssue;

class RowCollectorTest {
  private static final String ATTEMPT_ID = "00000000000000a1";
  private static final byte[] KEY = "account:17".getBytes(UTF_8);

  private final RowCollector collector = new RowCollector(ATTEMPT_ID);
  private final RowSink sink = collector.createSink();

  @Test
  void encodesDocumentedProbeLayout() {
    byte[] identity = ByteBuffer.allocate(12).putInt(7).putLong(9).array();
    CRC32C crc = new CRC32C();
    List.of(ATTEMPT_ID.getBytes(UTF_8), identity, KEY, new byte[8]).forEach(crc::update);

    assertThat(encodeProbe(ATTEMPT_ID, 7, 9))
        .isEqualTo(ByteBuffer.allocate(24).put(identity).putInt((int) crc.getValue()).array());
  }

  @Test
  void acceptsAChangedPayloadWithAnEqualChecksum() {
    byte[] value = encodeProbe(ATTEMPT_ID, 7, 9);
    byte[] generatorPolynomial = HexFormat.of().parseHex("f176ec0501");
    System.arraycopy(generatorPolynomial, 0, value, ProbeCodec.HEADER_BYTES, 5);

    sendRow(sink, KEY, value);

    RowScan scan = collector.finish();
    KnownIssue.expectStatedLimit(
        "checksum-collision",
        "expected: 1L but was: 0L",
        () -> assertThat(scan.corruptRowCount()).isEqualTo(1));
  }

  @Test
  void findsExactGapsAndDuplicatesAcrossThreads() throws InterruptedException {
    Random random = new Random(5);
    IdentitySet expected = new IdentitySet();
    IdentitySet expectedDuplicates = new IdentitySet();
    List<byte[]> values = new ArrayList<>();
    for (int clientId = 1; clientId <= 3; clientId++) {
      // Crosses page boundaries and, from client 2 on, a multiple of 2^32.
      long first = Math.max(1, ((clientId - 1L) << 32) - 35_000);
      for (long sequence = first; sequence < first + 70_000; sequence++) {
        int copyCount = random.nextInt(100) == 0 ? random.nextInt(4) : 1;
        values.addAll(Collections.nCopies(copyCount, encodeProbe(ATTEMPT_ID, clientId, sequence)));
        if (copyCount > 0) {
          expected.add(clientId, sequence, sequence);
        }
        if (copyCount > 1) {
          expectedDuplicates.add(clientId, sequence, sequence);
        }
      }
    }
    Collections.shuffle(values, random);

    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      List<byte[]> partition =
          values.subList(index * values.size() / 4, (index + 1) * values.size() / 4);
      RowSink threadSink = collector.createSink();
      threads.add(new Thread(() -> partition.forEach(value -> sendRow(threadSink, KEY, value))));
    }
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }

    assertThat(collector.finish())
        .isEqualTo(new RowScan(expected, expectedDuplicates, List.of(), 0, values.size()));
  }

  @Test
  void findsDuplicatesAmongScatteredRowsOfAnySequenceNumber() {
    Random random = new Random(6);
    IdentitySet expected = new IdentitySet();
    IdentitySet expectedDuplicates = new IdentitySet();
    for (int row = 0; row < 100_000; row++) {
      int clientId = random.nextInt(1_000) - 1;
      long sequence = (1L << random.nextInt(63)) - random.nextInt(2);
      (expected.contains(clientId, sequence) ? expectedDuplicates : expected)
          .add(clientId, sequence, sequence);
      sendRow(sink, KEY, encodeProbe(ATTEMPT_ID, clientId, sequence));
    }

    assertThat(collector.finish())
        .isEqualTo(new RowScan(expected, expectedDuplicates, List.of(), 0, 100_000));
  }

  @Test
  void treatsEveryFlippedBitAsCorrupt() {
    for (int bit = 0; bit < 24 * 8; bit++) {
      byte[] value = encodeProbe(ATTEMPT_ID, 1, 1);
      value[bit / 8] ^= (byte) (1 << (bit % 8));
      sendRow(sink, KEY, value);
    }

    RowScan scan = collector.finish();
    assertThat(scan.valid().isEmpty()).isTrue();
    assertThat(scan.corruptRowCount()).isEqualTo(192);
  }

  @Test
  void treatsOtherAttemptOtherKeyAndShortValueAsCorrupt() {
    sendRow(sink, KEY, encodeProbe("00000000000000a2", 1, 1));
    sendRow(sink, new byte[] {0x61}, encodeProbe(ATTEMPT_ID, 1, 2));
    sendRow(sink, new byte[0], new byte[15]);

    assertThat(collector.finish().corruptRows())
        .containsExactly(
            new CorruptRow(0, 0, ""),
            new CorruptRow(1, 1, HexFormat.of().formatHex(KEY)),
            new CorruptRow(1, 2, "61"));
  }

  @Test
  void ignoresReservedKeys() {
    sendRow(sink, "lossmeter:barrier".getBytes(UTF_8), new byte[1]);

    assertThat(collector.finish()).isEqualTo(RowScan.empty());
  }

  @Test
  void countsCorruptRowsBeyondListLimit() {
    for (int sequence = RowScan.MAX_LISTED_CORRUPT_ROWS + 5; sequence > 0; sequence--) {
      sendRow(sink, KEY, encodeProbe("other", 1, sequence));
    }

    RowScan scan = collector.finish();
    assertThat(scan.corruptRowCount()).isEqualTo(RowScan.MAX_LISTED_CORRUPT_ROWS + 5L);
    assertThat(scan.corruptRows()).hasSize(RowScan.MAX_LISTED_CORRUPT_ROWS);
    assertThat(scan.corruptRows().get(0).sequence()).isEqualTo(1);
  }

  @Test
  void serializesScanAndRejectsEveryTruncation() throws IOException {
    LongStream.of(1, 2, 2, 9)
        .forEach(sequence -> sendRow(sink, KEY, encodeProbe(ATTEMPT_ID, 4, sequence)));
    sendRow(sink, KEY, new byte[3]);
    RowScan scan = collector.finish();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    scan.writeTo(output);

    assertThat(RowScan.readFrom(new ByteArrayInputStream(output.toByteArray()))).isEqualTo(scan);
    for (int length = 0; length < output.size(); length++) {
      InputStream truncated = new ByteArrayInputStream(output.toByteArray(), 0, length);
      assertThatThrownBy(() -> RowScan.readFrom(truncated)).isInstanceOf(IOException.class);
    }
  }

  private static byte[] encodeProbe(String attemptId, int clientId, long sequence) {
    byte[] value = new byte[24];
    new ProbeCodec(attemptId)
        .encodeHeader(clientId, sequence, KEY, 0, KEY.length, value, 0, value.length);
    return value;
  }

  /** Passes the row at non-zero offsets in one buffer, as a reader does. */
  private static void sendRow(RowSink target, byte[] key, byte[] value) {
    byte[] buffer =
        ByteBuffer.allocate(3 + key.length + value.length).position(3).put(key).put(value).array();
    target.acceptRow(buffer, 3, key.length, buffer, 3 + key.length, value.length);
  }
}

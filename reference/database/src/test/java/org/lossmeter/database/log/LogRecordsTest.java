package org.lossmeter.database.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.TestSlices;

class LogRecordsTest {
  @Property(tries = 3000, seed = "1")
  void shouldDecodeABatchAndRefuseADamagedOne(@ForAll long seed) {
    Random random = new Random(seed);
    List<String> records =
        Stream.generate(
                () ->
                    "k".repeat(random.nextInt(12)) + "=" + random.nextInt(1 << random.nextInt(30)))
            .limit(1 + random.nextInt(6))
            .toList();
    ByteReader frame = TestLogs.encodeBatch(1, 0, records);

    assertThat(decodeFrame(frame.duplicate())).isEqualTo(records);
    TestSlices.checkDamagedFrame(random, frame, LogRecordsTest::decodeFrame);
  }

  private static List<String> decodeFrame(ByteReader frame) {
    List<String> records = new ArrayList<>();
    LogBatch.readFrom(frame).readRecords(TestLogs.createSink(records));
    return records;
  }
}

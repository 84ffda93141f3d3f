package org.lossmeter.database.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.format.TestSlices;
import org.lossmeter.database.log.TestLogs;

class BlockTest {
  @Property(tries = 3000, seed = "1")
  void shouldDecodeABlockAndRefuseADamagedOne(@ForAll long seed) {
    Random random = new Random(seed);
    long[] previousBlocks = {Block.NO_OFFSET, random.nextLong(1L << 32), random.nextLong(1L << 45)};
    ByteSlices values = TestSlices.drawSlices(random, 1 + 2 + 3);
    Block block = new Block();
    block.getValues().addSlices(values);
    for (int keyId = 0; keyId < previousBlocks.length; keyId++) {
      block.addRun(keyId, keyId + 1, previousBlocks[keyId]);
    }
    ByteWriter frame = new ByteWriter();
    block.drainTo(frame);

    Block decoded = new Block();
    decoded.readFrom(frame.asReader());

    assertThat(
            IntStream.range(0, decoded.getRunCount())
                .mapToLong(decoded::getPreviousBlock)
                .toArray())
        .isEqualTo(previousBlocks);
    assertThat(TestSlices.formatSlices(decoded.getValues()))
        .isEqualTo(TestSlices.formatSlices(values));
    StateDecoder decoder = new StateDecoder(new ByteReader(new byte[] {1, 'a', 1, 'b', 1, 'c'}));
    TestSlices.checkDamagedFrame(
        random,
        frame.asReader(),
        damaged -> decoder.decodeBlock(damaged, TestLogs.createSink(new ArrayList<>())));
  }
}

package org.lossmeter.recording;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.recording.file.PlantedLog;

class PlantedLogTest {
  /**
   * A kill can cut the last line anywhere. Its write counts once the probe's header is complete.
   */
  @Test
  void readsEveryPrefixOfTheLastLine(@TempDir Path directory) throws IOException {
    String lastLine = formatLine(2, 7);
    for (int length = 0; length <= lastLine.length(); length++) {
      Files.writeString(
          directory.resolve("planted.csv"),
          "key,value_hex\n" + formatLine(1, 5) + lastLine.substring(0, length));
      int expectedCount = length >= "key,".length() + 2 * ProbeCodec.HEADER_BYTES ? 2 : 1;

      assertThat(PlantedLog.readPlanted(directory).streamRanges())
          .containsExactlyElementsOf(
              List.of(new IdentityRange(1, 5, 5), new IdentityRange(2, 7, 7))
                  .subList(0, expectedCount));
    }
  }

  private static String formatLine(int clientId, long sequence) {
    return "key,"
        + HexFormat.of()
            .formatHex(ByteBuffer.allocate(24).putInt(clientId).putLong(sequence).array())
        + "\n";
  }
}

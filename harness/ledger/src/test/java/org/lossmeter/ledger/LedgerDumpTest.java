package org.lossmeter.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.SealEvidence;

class LedgerDumpTest {
  @TempDir Path directory;
  private final StringWriter output = new StringWriter();

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void printsTheValidRecordsAndLeavesTheFileUnchanged(int tornBytes) throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(directory, 3, /* quorumTimeoutSeconds= */ 20)) {
      cluster.startNodes(1, 2);
      LedgerCluster.awaitResult(cluster.openWriter("two\nlines").appendEntries(2, 8));
      SealEvidence seal = LedgerCluster.awaitResult(cluster.openSession().seal());
      cluster.stopNodes(1);
      Files.write(cluster.getFile(1), new byte[tornBytes], StandardOpenOption.APPEND);
      byte[] expectedContent = Files.readAllBytes(cluster.getFile(1));

      boolean intact = printDirectory(cluster.getDataDirectory(1));

      assertThat(intact).isEqualTo(tornBytes == 0);
      assertThat(output.toString())
          .contains(
              "entry \"two\\nlines\" index=1 payload=0000000000000001",
              "note \"fenced all streams\"",
              "accepted \"lossmeter:seal\"",
              "entries=2 digest=" + seal.streams().get(0).digest(),
              "invalid_bytes=" + tornBytes);
      assertThat(cluster.getFile(1)).hasBinaryContent(expectedContent);
    }
  }

  @Test
  void refusesADirectoryWithoutALedgerFile() {
    assertThatThrownBy(() -> printDirectory(directory))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("ledger.log");
  }

  private boolean printDirectory(Path dataDirectory) throws IOException {
    return LedgerDump.printDirectory(
        dataDirectory, /* includeEntries= */ true, new PrintWriter(output));
  }
}

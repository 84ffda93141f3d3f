package org.lossmeter.report;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Sha256;

/**
 * The digests of one directory's report files, in the format of {@code sha256sum}. A build that
 * words its reports differently can still detect an edit with them.
 */
final class ReportChecksums {
  static final String FILE_NAME = "reports.sha256";

  private ReportChecksums() {}

  /** Must precede any change of a report, so that a crash leaves no outdated digest. */
  static void deleteChecksums(Path directory) throws IOException {
    Files.deleteIfExists(directory.resolve(FILE_NAME));
  }

  static void writeChecksums(Path directory, List<String> fileNames) throws IOException {
    StringBuilder text = new StringBuilder();
    for (String fileName : fileNames) {
      text.append(formatLine(directory.resolve(fileName))).append('\n');
    }
    DurableFiles.replace(directory.resolve(FILE_NAME), text.toString().getBytes(ISO_8859_1));
  }

  /** Returns whether {@code report} is unchanged; empty if its directory has no digests. */
  static Optional<Boolean> checkReport(Path report) throws IOException {
    Path checksums = report.resolveSibling(FILE_NAME);
    return Files.exists(checksums)
        ? Optional.of(Files.readAllLines(checksums, ISO_8859_1).contains(formatLine(report)))
        : Optional.empty();
  }

  private static String formatLine(Path report) throws IOException {
    return Sha256.computeHex(report) + "  " + report.getFileName();
  }
}

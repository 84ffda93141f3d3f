package org.lossmeter.adapters.mysql;

import com.github.shyiko.mysql.binlog.network.ServerException;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.lossmeter.adapter.AdapterContext;

/**
 * Lists a MariaDB node's binary log files by streaming them. Under AFTER_SYNC, a commit group that
 * queues behind one that waits for a replica holds the lock that SHOW BINARY LOGS needs. Not
 * thread-safe.
 */
final class BinlogScanner {
  private static final int UNREADABLE_LOG_ERROR = 1236;

  /** A power cut can leave a file empty, or missing from the index. */
  private static final Pattern EMPTY_FILE_ERROR =
      Pattern.compile("find first log file name|reading the header from the binary log");

  private final AdapterContext context;
  private final String node;
  private final Map<String, Long> fileSizes = new LinkedHashMap<>();
  private String fileName;

  /** An empty {@code firstFile} stands for the oldest one. */
  BinlogScanner(AdapterContext context, String node, String firstFile) {
    this.context = context;
    this.node = node;
    fileName = firstFile;
  }

  /** Throws unless the files reach {@code committedEnd}, the end of the last complete commit. */
  List<BinlogCursor.LogEnd> listFiles(BinlogCursor.LogEnd committedEnd) throws IOException {
    for (Optional<Exception> failure = streamFiles();
        failure.isPresent();
        failure = streamFiles()) {
      if (!(failure.get() instanceof ServerException error)
          || error.getErrorCode() != UNREADABLE_LOG_ERROR
          || fileName.isEmpty()
          || parseNumber(fileName) >= parseNumber(committedEnd.fileName())) {
        throw new IOException("cannot list the binary log of " + node, failure.get());
      }
      // One more byte makes the file's reader reach the same error and evaluate it.
      fileSizes.put(
          fileName,
          EMPTY_FILE_ERROR.matcher(String.valueOf(error.getMessage())).find()
              ? 0
              : fileSizes.getOrDefault(fileName, (long) BinlogFileReader.FIRST_EVENT_OFFSET) + 1);
      fileName =
          fileName.replaceFirst(
              "\\d+$", String.format(Locale.ROOT, "%06d", parseNumber(fileName) + 1));
    }
    if (fileSizes.getOrDefault(committedEnd.fileName(), -1L) < committedEnd.offset()) {
      throw new IOException("the binary log stream of " + node + " ended before " + committedEnd);
    }
    return fileSizes.entrySet().stream()
        .map(
            file ->
                new BinlogCursor.LogEnd(committedEnd.logIdentity(), file.getKey(), file.getValue()))
        .toList();
  }

  private Optional<Exception> streamFiles() throws IOException {
    return new BinlogFileReader(
            context, fileName, BinlogFileReader.FIRST_EVENT_OFFSET, Long.MAX_VALUE)
        .streamEvents(node, this::countEvent);
  }

  private boolean countEvent(byte[] event) {
    Optional<String> startedFile = BinlogDecoder.findStartedFile(event);
    if (startedFile.isPresent()) {
      fileName = startedFile.get();
      fileSizes.put(fileName, (long) BinlogFileReader.FIRST_EVENT_OFFSET);
    } else if (!BinlogDecoder.isGenerated(event)) {
      fileSizes.merge(fileName, (long) BinlogDecoder.readEventLength(event), Long::sum);
    }
    return true;
  }

  private static long parseNumber(String name) {
    return Long.parseLong(name.substring(name.lastIndexOf('.') + 1));
  }
}

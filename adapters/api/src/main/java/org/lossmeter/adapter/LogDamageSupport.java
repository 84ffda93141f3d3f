package org.lossmeter.adapter;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.lossmeter.settings.ProcessConfiguration;

/** Implemented by a {@link NodeLauncher} that can locate the tail of a dead node's log. */
public interface LogDamageSupport {
  /** Returns the files into which a damaged tail can extend, the newest first. */
  List<Path> listLogFiles(ProcessConfiguration node) throws IOException;

  /** Returns the offset after the header of {@code logFile}, which damage to its tail spares. */
  default long findLogStart(Path logFile) throws IOException {
    return 0;
  }

  /** Returns the offset after the last record in a file of {@link #listLogFiles}. */
  default long findLogEnd(Path logFile) throws IOException {
    return logFile.toFile().length();
  }

  /** Returns the support of {@code launcher}, and throws without one. */
  static LogDamageSupport of(NodeLauncher launcher) throws IOException {
    if (launcher instanceof LogDamageSupport support) {
      return support;
    }
    throw new IOException("the adapter cannot damage the tail of a log");
  }
}

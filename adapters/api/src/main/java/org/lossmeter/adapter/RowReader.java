package org.lossmeter.adapter;

import java.io.IOException;
import java.util.function.Supplier;
import org.lossmeter.recording.RowSink;

/** Passes every stored row to a sink, or throws. Blocks. Each reading thread takes its own sink. */
public interface RowReader extends AutoCloseable {
  boolean isLogReadable();

  void readState(String node, Supplier<RowSink> sinks) throws IOException;

  /** Reads the node's own commit log. Called only if {@link #isLogReadable}. */
  LogCoverage readLog(String node, Supplier<RowSink> sinks) throws IOException;

  @Override
  void close();
}

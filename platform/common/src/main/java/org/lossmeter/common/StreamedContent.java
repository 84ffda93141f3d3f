package org.lossmeter.common;

import java.io.IOException;
import java.io.OutputStream;

/** Bytes that are produced on demand, because they may not fit in memory. */
@FunctionalInterface
public interface StreamedContent {
  /** Writes every byte to {@code output} and leaves it open. */
  void writeTo(OutputStream output) throws IOException;
}

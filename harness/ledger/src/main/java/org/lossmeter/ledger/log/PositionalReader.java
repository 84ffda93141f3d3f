package org.lossmeter.ledger.log;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Read access to a file, as in {@link java.nio.channels.FileChannel#read(ByteBuffer, long)}. */
public interface PositionalReader {
  int read(ByteBuffer destination, long position) throws IOException;
}

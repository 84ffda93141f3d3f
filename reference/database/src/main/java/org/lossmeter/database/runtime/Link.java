package org.lossmeter.database.runtime;

import java.io.IOException;
import org.lossmeter.database.format.ByteReader;

/** One end of an ordered replication connection. Used only on the node's thread. */
public interface Link {
  /** Receives a link's events on the node's thread, never from inside a {@link Link} method. */
  interface Listener {
    /** {@code message} is valid during the call. {@link MalformedDataException} closes the link. */
    void onMessage(ByteReader message) throws IOException;

    /** The link was established, or its send buffer drained. */
    void onWritable() throws IOException;
  }

  /** Opens links to other nodes. */
  @FunctionalInterface
  interface Connector {
    Link connect(String node, Listener listener);
  }

  /** Returns true from the start of the connection attempt until it fails or either end closes. */
  boolean isOpen();

  boolean isWritable();

  /** Sends a copy of the remaining bytes of {@code message}. */
  void sendMessage(ByteReader message);

  /** Closes the link. Its listener gets no further call. */
  void close();
}

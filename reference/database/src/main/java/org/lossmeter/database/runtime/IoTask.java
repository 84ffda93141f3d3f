package org.lossmeter.database.runtime;

import java.io.IOException;

/** An action whose {@link IOException} means that the node's storage failed. */
@FunctionalInterface
public interface IoTask {
  void run() throws IOException;
}

package org.lossmeter.load.application;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The user's program, across its restarts. No method blocks. */
public interface Program {
  /** Something that the program did. */
  sealed interface Output {}

  /** A complete line of its standard output. */
  record Line(String text) implements Output {}

  /** Its exit or failed start. {@code description} follows the program's name in a sentence. */
  record Exit(String description) implements Output {}

  void start();

  /** Drops {@code line} while the program is down, or too far behind in reading. */
  void sendLine(String line);

  /** Returns the oldest output that was not returned yet, or null. */
  @Nullable Output pollOutput();

  /** Returns the database node that the program reaches at {@code address}, if that is known. */
  Optional<String> findNode(String address);

  /** Ends the started program for good, and completes once it has exited and its output is read. */
  CompletableFuture<Void> stop();
}

package org.lossmeter.common;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Waits for I/O that runs on another thread. */
public final class IoFutures {
  private IoFutures() {}

  /** Returns the result of {@code future}, or throws its failure as an {@link IOException}. */
  public static <T> T awaitResult(Future<T> future) throws IOException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for I/O");
    }
  }
}

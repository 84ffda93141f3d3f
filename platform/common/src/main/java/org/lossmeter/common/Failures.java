package org.lossmeter.common;

import java.lang.reflect.InvocationTargetException;
import java.nio.file.FileSystemException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** Interprets the failures of asynchronous calls. */
public final class Failures {
  private Failures() {}

  /** Removes the exceptions in which futures and reflection wrap a failure. */
  public static Throwable unwrapFailure(Throwable failure) {
    boolean isWrapper =
        failure instanceof CompletionException
            || failure instanceof ExecutionException
            || failure instanceof InvocationTargetException;
    return isWrapper && failure.getCause() != null ? unwrapFailure(failure.getCause()) : failure;
  }

  /** Returns a message for the user. */
  public static String describeFailure(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    if (cause.getMessage() == null) {
      return cause instanceof TimeoutException ? "the request timed out" : cause.toString();
    }
    // Without a reason, the message is only a path.
    return cause instanceof FileSystemException fileFailure && fileFailure.getReason() == null
        ? cause.getClass().getSimpleName() + ": " + cause.getMessage()
        : cause.getMessage();
  }
}

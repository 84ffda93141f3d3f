package org.lossmeter.simulation.trial;

import java.net.ConnectException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.lossmeter.simulation.kernel.SimulatedProcess;

/** The receiver of a remote call. */
interface Host {
  /** Returns the latest incarnation. */
  SimulatedProcess getProcess();

  /** Returns whether a call to a dead incarnation is refused, as opposed to unanswered. */
  boolean hasPower();

  /** Runs {@code operation} in the incarnation {@code receiver}, which also sends the reply. */
  default <T> CompletableFuture<T> serveCall(
      SimulatedProcess receiver, Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> reply = new CompletableFuture<>();
    Consumer<Runnable> executor =
        task -> {
          if (receiver.isAlive()) {
            receiver.runTask(task);
          } else if (hasPower()) {
            reply.completeExceptionally(new ConnectException("Connection refused"));
          }
        };
    BiConsumer<T, Throwable> sendReply =
        (value, failure) ->
            executor.accept(
                failure == null
                    ? () -> reply.complete(value)
                    : () -> reply.completeExceptionally(failure));
    executor.accept(() -> operation.get().whenComplete(sendReply));
    return reply;
  }

  default <T> CompletableFuture<T> serveCall(Supplier<CompletableFuture<T>> operation) {
    return serveCall(getProcess(), operation);
  }
}

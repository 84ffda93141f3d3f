package org.lossmeter.simulation.trial;

import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.lossmeter.simulation.kernel.SimulatedProcess;

/** Carries the calls of one controller process to other hosts, and their replies, in order. */
final class ControllerLinks {
  static final String CONTROLLER = "controller";

  private record Channels(Executor requests, Executor replies) {}

  private final TrialEnvironment environment;
  private final SimulatedProcess controller;
  private final Map<String, Channels> channelsByHost = new HashMap<>();

  ControllerLinks(TrialEnvironment environment, SimulatedProcess controller) {
    this.environment = environment;
    this.controller = controller;
  }

  /** Runs {@code operation} on {@code host}. A host that is no process of the plan never fails. */
  <T> CompletableFuture<T> callHost(String host, Supplier<CompletableFuture<T>> operation) {
    Channels channels =
        channelsByHost.computeIfAbsent(
            host,
            unused ->
                new Channels(
                    environment.getPath(CONTROLLER, host).openChannel(),
                    environment.getPath(host, CONTROLLER).openChannel()));
    CompletableFuture<T> result = new CompletableFuture<>();
    BiConsumer<T, Throwable> sendReply =
        (value, failure) ->
            channels
                .replies()
                .execute(
                    () ->
                        controller.runTask(
                            failure == null
                                ? () -> result.complete(value)
                                : () -> result.completeExceptionally(failure)));
    Runnable service = () -> operation.get().whenComplete(sendReply);
    SupervisedProcess supervised = environment.processes().get(host);
    SimulatedProcess receiver = supervised == null ? null : supervised.getProcess();
    channels
        .requests()
        .execute(
            () -> {
              if (receiver == null) {
                service.run();
              } else if (receiver.isAlive()) {
                receiver.runTask(service);
              } else {
                sendReply.accept(null, new IOException(host + " refused the connection"));
              }
            });
    return result;
  }

  /** Returns a client of {@code server}, whose methods must all return futures. */
  <T> T createClient(Class<T> type, String host, Supplier<T> server) {

    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "equals" -> proxy == arguments[0];
                  case "hashCode" -> host.hashCode();
                  default ->
                      callHost(
                          host,
                          () ->
                              ((CompletableFuture<?>) invokeMethod(server.get(), method, arguments))
                                  .thenApply(Object.class::cast));
                }));
  }

  private static Object invokeMethod(Object receiver, Method method, Object[] arguments) {
    try {
      return method.invoke(receiver, arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(method.getName() + " failed: " + e.getCause(), e);
    }
  }
}

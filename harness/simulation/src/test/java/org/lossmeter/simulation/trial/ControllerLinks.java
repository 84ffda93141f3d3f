package org.lossmeter.simulation.trial;

import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.lossmeter.simulation.kernel.SimulatedProcess;

/** Carries the calls of one controller process to other hosts, and their replies, in order. */
final class ControllerLinks {
  static final String CONTROLLER = "controller";

  private record Channels(Executor requests, Executor replies) {}

  private final TrialEnvironment environment;
  private final SimulatedProcess controller;
  private final SimulatedMachine machine;
  private final Consumer<Method> requestListener;
  private final Map<String, Channels> channelsByHost = new HashMap<>();

  ControllerLinks(
      TrialEnvironment environment, SimulatedProcess controller, Consumer<Method> requestListener) {
    this.environment = environment;
    this.controller = controller;
    this.machine = environment.getMachine(CONTROLLER);
    this.requestListener = requestListener;
  }

  /** Runs {@code operation} in the trial's process {@code name}. */
  <T> CompletableFuture<T> callHost(String name, Supplier<CompletableFuture<T>> operation) {
    return callHost(name, environment.processes().get(name), operation);
  }

  /** {@code host} names the network paths to {@code target}. */
  private <T> CompletableFuture<T> callHost(
      String host, Host target, Supplier<CompletableFuture<T>> operation) {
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
    SimulatedProcess receiver = target.getProcess();
    channels
        .requests()
        .execute(
            () -> {
              // A moved controller takes over the paths, which must not bypass that partition.
              if (controller.isAlive() || !machine.isPartitioned()) {
                target.serveCall(receiver, operation).whenComplete(sendReply);
              }
            });
    return result;
  }

  /** Returns {@code operation}, which fails instead once {@code expiry} has passed. */
  <T> Supplier<CompletableFuture<T>> expireAfter(
      Duration expiry, Supplier<CompletableFuture<T>> operation) {
    long expiryMillis = environment.getSimulator().getNowMillis() + expiry.toMillis();
    return () ->
        environment.getSimulator().getNowMillis() > expiryMillis
            ? CompletableFuture.failedFuture(new TimeoutException("the call expired"))
            : operation.get();
  }

  /**
   * Returns a client of {@code server}, whose methods must all return futures. A last parameter of
   * type {@link Duration} is the call's expiry.
   */
  <T> T createClient(Class<T> type, String host, Host target, Supplier<T> server) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "equals" -> proxy == arguments[0];
                  case "hashCode" -> host.hashCode();
                  default -> {
                    requestListener.accept(method);
                    Supplier<CompletableFuture<Object>> operation =
                        () ->
                            ((CompletableFuture<?>) invokeMethod(server.get(), method, arguments))
                                .thenApply(Object.class::cast);
                    yield callHost(
                        host,
                        target,
                        arguments != null
                                && arguments[arguments.length - 1] instanceof Duration expiry
                            ? expireAfter(expiry, operation)
                            : operation);
                  }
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

package org.lossmeter.controller.shell;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.lossmeter.controller.port.Scheduler;

/** The one thread on which the controller's state machine runs. */
public final class ControllerThread implements Scheduler, Executor {
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("controller", true));

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public void scheduleTask(Duration delay, Runnable task) {
    executor.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(task);
  }

  /**
   * Returns {@code port} with its futures completing on this thread. Every method of {@code type}
   * must return a future.
   */
  <T> T confineReplies(Class<T> type, T port) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (method.getDeclaringClass() == Object.class) {
            return method.getName().equals("equals")
                ? proxy == arguments[0]
                : method.invoke(port, arguments);
          }
          try {
            return ((CompletableFuture<?>) method.invoke(port, arguments))
                .whenCompleteAsync((reply, failure) -> {}, this);
          } catch (InvocationTargetException e) {
            return CompletableFuture.failedFuture(e.getTargetException());
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}

package org.lossmeter.controller.shell;

import io.netty.channel.EventLoop;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.lossmeter.controller.port.Scheduler;
import org.lossmeter.network.EventLoops;

/** The one thread on which the controller's state machine runs. */
public final class ControllerThread implements Scheduler, Executor {
  private final EventLoop loop = EventLoops.createGroup(1, "controller").next();

  /** Frequent requests with small replies run on this thread, which saves two wake-ups each. */
  EventLoop getLoop() {
    return loop;
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public void scheduleTask(Duration delay, Runnable task) {
    loop.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public void scheduleTimeout(Duration timeout, Runnable task, CompletableFuture<?> result) {
    Future<?> timer = loop.schedule(task, timeout.toNanos(), TimeUnit.NANOSECONDS);
    result.whenComplete((value, failure) -> timer.cancel(false));
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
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

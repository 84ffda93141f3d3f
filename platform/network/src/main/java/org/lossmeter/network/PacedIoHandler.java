package org.lossmeter.network;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.network.channel.DirectSocket;

/**
 * Lets an event loop sleep until its next timer and then read all its sockets at once. A thread
 * that blocks on its sockets is woken by every message, which costs both sides more CPU than the
 * message. Every epoll channel gets a {@link DirectSocket}.
 */
final class PacedIoHandler implements IoHandler {
  private static final IoHandlerContext NON_BLOCKING =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long nowNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return -1;
        }
      };

  private final IoHandler delegate;
  private final BooleanSupplier inputCanWait;
  private DirectSocket.@Nullable Buffers buffers;
  private volatile @Nullable Thread parkedThread;

  PacedIoHandler(IoHandler delegate, BooleanSupplier inputCanWait) {
    this.delegate = delegate;
    this.inputCanWait = inputCanWait;
  }

  @Override
  public int run(IoHandlerContext context) {
    if (context.deadlineNanos() == -1 || !inputCanWait.getAsBoolean()) {
      return delegate.run(context);
    }
    // Published before the check, so that a task submitted after the check unparks this thread.
    parkedThread = Thread.currentThread();
    if (context.canBlock()) {
      LockSupport.parkNanos(context.delayNanos(System.nanoTime()));
    }
    parkedThread = null;
    return delegate.run(NON_BLOCKING);
  }

  @Override
  public void wakeup() {
    LockSupport.unpark(parkedThread);
    delegate.wakeup();
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    if (!(handle instanceof EpollIoHandle epollHandle)) {
      return delegate.register(handle);
    }
    if (buffers == null) {
      buffers = new DirectSocket.Buffers();
    }
    return new DirectSocket(delegate, epollHandle, buffers);
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }
}

package org.lossmeter.adapters.sql;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Passes the bytes of a channel to a blocking reader, which gets all of them before the end of the
 * stream. Thread-safe.
 */
final class ReplyStream extends InputStream {
  private final ByteBuf buffer = Unpooled.buffer();
  private int timeoutMillis;
  private boolean ended;

  synchronized void appendBytes(ByteBuf bytes) {
    buffer.discardSomeReadBytes().writeBytes(bytes);
    notifyAll();
  }

  /** Discards the unread bytes and returns true if {@code condition} holds for them. */
  synchronized boolean skipIf(Predicate<ByteBuf> condition) {
    boolean matches = condition.test(buffer);
    if (matches) {
      buffer.clear();
    }
    return matches;
  }

  synchronized void endStream() {
    ended = true;
    notifyAll();
  }

  /** Limits each later read; 0 means no limit. */
  synchronized void setTimeout(int millis) {
    timeoutMillis = millis;
  }

  @Override
  public synchronized int available() {
    return buffer.readableBytes();
  }

  @Override
  public int read() throws IOException {
    byte[] bytes = new byte[1];
    return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
  }

  @Override
  public synchronized int read(byte[] destination, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    awaitInput();
    int byteCount = Math.min(length, buffer.readableBytes());
    buffer.readBytes(destination, offset, byteCount);
    return byteCount == 0 ? -1 : byteCount;
  }

  private synchronized void awaitInput() throws IOException {
    long timeoutNanos =
        timeoutMillis == 0 ? Long.MAX_VALUE : TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    long startNanos = System.nanoTime();
    while (!buffer.isReadable() && !ended) {
      long remainingNanos = timeoutNanos - (System.nanoTime() - startNanos);
      if (remainingNanos <= 0) {
        throw new SocketTimeoutException("no reply within " + timeoutMillis + " ms");
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for a reply");
      }
    }
  }
}

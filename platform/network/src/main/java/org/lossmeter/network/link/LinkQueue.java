package org.lossmeter.network.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Retransmissions;
import org.lossmeter.network.QueueBudget;

/**
 * One direction of an emulated link: a FIFO queue that delivers bytes, and finally the end of the
 * stream, when their delay has passed, no stall applies and the sender has power. The receiver
 * always gets a prefix of what was sent. Confined to the channel's event loop.
 */
abstract class LinkQueue {
  /** A stalled or limited link accepts about as much as a TCP send buffer. */
  static final int STALL_LIMIT_BYTES = 1 << 20;

  /** A delayed link carries at most this much per delay, like a TCP window. */
  static final int DELAY_LIMIT_BYTES = 16 << 20;

  private static final int SEGMENT_OVERHEAD_BYTES = 96;

  /** A limited link delivers at most the bytes of this interval at once. */
  private static final long PACING_NANOS = 5_000_000;

  private static final long NANOS_PER_SECOND = 1_000_000_000;

  /**
   * Null {@code bytes} mark the end of the stream.
   *
   * @param transmissionNanos the time of the first transmission that packet loss does not drop
   */
  private record Segment(long arrivalNanos, long transmissionNanos, @Nullable ByteBuf bytes) {}

  final ChannelHandlerContext context;
  private final long latencyNanos;
  private final BooleanSupplier senderHasPower;
  private final QueueBudget.Account memory;
  private final Queue<Segment> segments = new ArrayDeque<>();
  private Impairment impairment = Impairment.NONE;
  private @Nullable Future<?> timer;
  private long nextDeliveryNanos;
  private long retransmissionNanos;
  private boolean full;
  private boolean ended;

  LinkQueue(
      ChannelHandlerContext context,
      Duration latency,
      BooleanSupplier senderHasPower,
      QueueBudget budget) {
    this.memory = budget.openAccount();
    this.senderHasPower = senderHasPower;
    this.context = context;
    this.latencyNanos = latency.toNanos();
    this.nextDeliveryNanos = context.executor().ticker().nanoTime();
    this.retransmissionNanos = nextDeliveryNanos;
  }

  /** Passes {@code bytes} and their ownership to the receiver. */
  abstract void deliverBytes(ByteBuf bytes);

  /** Ends a batch of deliveries. */
  abstract void flushDeliveries();

  /** Closes the channel after the bytes that were delivered. */
  abstract void deliverEnd();

  /** Stops or resumes the sender. */
  abstract void setBackpressure(boolean enabled);

  /** Returns whether bytes may bypass this queue. */
  final boolean isTransparent() {
    return latencyNanos == 0
        && !impairment.hasRules()
        && memory.getHeldBytes() == 0
        && !ended
        && senderHasPower.getAsBoolean();
  }

  final Impairment getImpairment() {
    return impairment;
  }

  /** Applies {@code newImpairment}, also to the bytes that are already queued. */
  final void setImpairment(Impairment newImpairment) {
    long queuedByteCount =
        segments.stream()
            .map(Segment::bytes)
            .filter(Objects::nonNull)
            .mapToLong(ByteBuf::readableBytes)
            .sum();
    newImpairment.counters().stream()
        .filter(counter -> !impairment.counters().contains(counter))
        .forEach(counter -> counter.addAndGet(queuedByteCount));
    impairment = newImpairment;
    if (impairment.lossShare() == 0) {
      retransmissionNanos = context.executor().ticker().nanoTime();
    }
    cancelTimer();
    deliverDueSegments();
  }

  /** Queues {@code bytes} and takes their ownership. */
  final void addBytes(ByteBuf bytes) {
    if (ended) {
      bytes.release();
      return;
    }
    ByteBuf held = bytes;
    if (impairment.hasRules()) {
      // A rule holds bytes for seconds; a copy frees the mostly empty receive buffer.
      int length = bytes.readableBytes();
      impairment.addAffectedCount(length);
      held = context.alloc().ioBuffer(length, length).writeBytes(bytes);
      bytes.release();
    }
    memory.addBytes(held.capacity() + SEGMENT_OVERHEAD_BYTES);
    addSegment(held);
  }

  /** Queues the end of the stream, whose delivery closes the channel. Later bytes are dropped. */
  final void endStream() {
    if (!ended) {
      ended = true;
      addSegment(null);
    }
  }

  /** If a rule applies, replaces all that the dead sender has sent with the end of the stream. */
  final void handleSenderDeath() {
    if (impairment.hasRules()) {
      discardSegments();
      addSegment(null);
    }
  }

  /** Drops the queued bytes and all later ones. */
  final void discardSegments() {
    ended = true;
    cancelTimer();
    segments.forEach(segment -> ReferenceCountUtil.release(segment.bytes()));
    segments.clear();
    memory.removeBytes(memory.getHeldBytes());
  }

  private void addSegment(@Nullable ByteBuf bytes) {
    long nowNanos = context.executor().ticker().nanoTime();
    // A pending retransmission also carries the bytes that were sent after the lost packet.
    if (nowNanos - retransmissionNanos >= 0) {
      retransmissionNanos =
          nowNanos
              + Retransmissions.drawDelayNanos(impairment.lossShare(), ThreadLocalRandom.current());
    }
    segments.add(new Segment(nowNanos, retransmissionNanos, bytes));
    deliverDueSegments();
  }

  final void deliverDueSegments() {
    boolean delivered = false;
    boolean endReached = false;
    while (!impairment.stalled() && !segments.isEmpty() && senderHasPower.getAsBoolean()) {
      long nowNanos = context.executor().ticker().nanoTime();
      Segment segment = segments.element();
      long ageNanos =
          nowNanos
              - (impairment.lossShare() > 0 ? segment.transmissionNanos() : segment.arrivalNanos());
      long remainingNanos =
          Math.max(latencyNanos + impairment.delayNanos() - ageNanos, nextDeliveryNanos - nowNanos);
      if (remainingNanos > 0) {
        startTimer(remainingNanos);
        break;
      }
      ByteBuf bytes = segment.bytes();
      int length = bytes == null ? 0 : reserveBandwidth(bytes.readableBytes(), nowNanos);
      if (bytes != null && length < bytes.readableBytes()) {
        delivered = true;
        deliverBytes(bytes.readBytes(length));
        continue;
      }
      segments.remove();
      if (bytes == null) {
        endReached = true;
      } else {
        memory.removeBytes(bytes.capacity() + SEGMENT_OVERHEAD_BYTES);
        delivered = true;
        deliverBytes(bytes);
      }
    }
    if (delivered) {
      flushDeliveries();
    }
    if (endReached) {
      deliverEnd();
    }
    updateBackpressure();
  }

  /**
   * Returns how many of {@code length} bytes may be delivered now, and delays the next delivery by
   * their time.
   */
  private int reserveBandwidth(int length, long nowNanos) {
    int bytesPerSecond = impairment.bytesPerSecond();
    if (bytesPerSecond == 0) {
      return length;
    }
    long allowed = Math.min(length, Math.max(1, bytesPerSecond * PACING_NANOS / NANOS_PER_SECOND));
    nextDeliveryNanos =
        nowNanos
            - Math.min(nowNanos - nextDeliveryNanos, PACING_NANOS)
            + allowed * NANOS_PER_SECOND / bytesPerSecond;
    return (int) allowed;
  }

  private void updateBackpressure() {
    boolean congested = impairment.stalled() || impairment.bytesPerSecond() > 0;
    boolean aboveLimit =
        memory.getHeldBytes() > (congested ? STALL_LIMIT_BYTES : DELAY_LIMIT_BYTES)
            || memory.isExhausted();
    if (aboveLimit != full) {
      full = aboveLimit;
      setBackpressure(aboveLimit);
    }
  }

  private void startTimer(long delayNanos) {
    if (timer == null) {
      timer = context.executor().schedule(this::handleTimer, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void handleTimer() {
    timer = null;
    deliverDueSegments();
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }
}

package org.lossmeter.oracle.tap;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lossmeter.oracle.tap.ConnectionRecord.AckPeriod;
import org.lossmeter.oracle.tap.ConnectionRecord.Reply;
import org.lossmeter.oracle.tap.ConnectionRecord.WriteRange;

/**
 * Pairs one connection's requests with its replies. Only recent writes are held individually; older
 * ones are merged into a range per client and interval. Not thread-safe.
 */
final class ConnectionRecorder {
  private static final int AGE_RESOLUTION_MILLIS = 20;
  private static final Request OTHER_COMMAND = new Request(false, 0, 0, 0);

  private record Request(boolean isWrite, int clientId, long sequence, long sentMillis) {}

  private record Exchange(Request request, Reply reply, long replyMillis) {}

  private final Deque<Request> pendingRequests = new ArrayDeque<>();
  private final Deque<Exchange> recentExchanges = new ArrayDeque<>();
  private final Map<Integer, Deque<WriteRange>> rangesByClient = new TreeMap<>();
  private long lastRequestMillis;
  private long replyMillis;
  private @Nullable String serverAddress;
  private final Deque<AckPeriod> ackPeriods = new ArrayDeque<>();

  void recordWrite(int clientId, long sequence, long nowMillis) {
    pendingRequests.add(
        new Request(
            true,
            clientId,
            sequence,
            nowMillis - nowMillis % ConnectionRecord.TIME_RESOLUTION_MILLIS));
    lastRequestMillis = nowMillis;
    while (!recentExchanges.isEmpty()
        && computeAgeMillis(recentExchanges.getFirst()) == ConnectionRecord.MAX_REPLY_AGE_MILLIS) {
      appendExchange(recentExchanges.removeFirst());
    }
  }

  void setServerAddress(String address) {
    serverAddress = address;
  }

  /** Returns the address that the server stated, which identifies it behind a router. */
  Optional<String> findServerAddress() {
    return Optional.ofNullable(serverAddress);
  }

  void recordOtherCommand() {
    pendingRequests.add(OTHER_COMMAND);
  }

  /** Sets the time at which the replies that are recorded next were forwarded. */
  void setReplyMillis(long replyMillis) {
    this.replyMillis = replyMillis;
  }

  void recordReply(Reply reply) {
    Request request = pendingRequests.removeFirst();
    if (request.isWrite()) {
      recentExchanges.add(new Exchange(request, reply, replyMillis));
      if (reply == Reply.ACK) {
        boolean continuesPeriod =
            !ackPeriods.isEmpty()
                && replyMillis - ackPeriods.getLast().lastMillis()
                    < ConnectionRecord.MIN_ACK_GAP_MILLIS;
        ackPeriods.add(
            new AckPeriod(
                continuesPeriod ? ackPeriods.removeLast().firstMillis() : replyMillis,
                replyMillis));
      }
    }
  }

  boolean hasUnansweredWrite() {
    Request request = pendingRequests.peekFirst();
    return request != null && request.isWrite();
  }

  List<AckPeriod> listAckPeriods() {
    return List.copyOf(ackPeriods);
  }

  /** Returns all writes. Call it once, after the connection has closed. */
  List<WriteRange> finishRanges() {
    recentExchanges.forEach(this::appendExchange);
    pendingRequests.stream()
        .filter(Request::isWrite)
        .forEach(request -> appendWrite(request, Reply.NONE, 0));
    return rangesByClient.values().stream().flatMap(Deque::stream).toList();
  }

  private int computeAgeMillis(Exchange exchange) {
    double ageMillis = (double) Math.max(0, lastRequestMillis - exchange.replyMillis());
    return (int)
        Math.min(
            ConnectionRecord.MAX_REPLY_AGE_MILLIS,
            Math.ceil(ageMillis / AGE_RESOLUTION_MILLIS) * AGE_RESOLUTION_MILLIS);
  }

  private void appendExchange(Exchange exchange) {
    appendWrite(exchange.request(), exchange.reply(), computeAgeMillis(exchange));
  }

  private void appendWrite(Request request, Reply reply, int ageMillis) {
    Deque<WriteRange> ranges =
        rangesByClient.computeIfAbsent(request.clientId(), clientId -> new ArrayDeque<>());
    WriteRange previous = ranges.peekLast();
    boolean extendsPrevious =
        previous != null
            && previous.lastSequence() + 1 == request.sequence()
            && previous.sentMillis() == request.sentMillis()
            && previous.reply() == reply
            && previous.replyAgeMillis() == ageMillis;
    long firstSequence = extendsPrevious ? ranges.removeLast().firstSequence() : request.sequence();
    ranges.add(
        new WriteRange(
            request.clientId(),
            firstSequence,
            request.sequence(),
            request.sentMillis(),
            reply,
            ageMillis));
  }
}

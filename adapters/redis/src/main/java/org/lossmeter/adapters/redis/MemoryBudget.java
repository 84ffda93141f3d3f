package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/**
 * The memory of an attached cluster that the load may use. Beyond {@code maxmemory}, a server
 * evicts other applications' keys or rejects their writes. Thread-safe.
 */
final class MemoryBudget {
  /** An element's header in a list. */
  private static final int ELEMENT_OVERHEAD_BYTES = 16;

  /** The key's name, its dictionary entry and its list header. */
  private static final int KEY_BYTES = 256;

  private static final int CONNECTION_BYTES = 64 << 10;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** Covers the writes until the next poll's reply. */
  private static final int MARGIN_SECONDS = 2;

  private static final int MARGIN_BYTES = 2 << 20;

  private final AtomicLong remainingBytes;

  /** The nodes whose free memory was below the margin at their last poll. */
  private final Set<String> fullNodes = ConcurrentHashMap.newKeySet();

  /** Negative while this worker has not sent its share of the planned writes. */
  private final AtomicLong unplannedWriteCount;

  private final long unreservedKeyCount;

  /** The unplanned write that pays {@code growthBytes}; 0 if none does. */
  private final long growthWriteNumber;

  private final long growthBytes;

  private MemoryBudget(long bytes, LoadSettings load, KeyTableGrowth growth) {
    long freeKeyCount = growth.freeKeyCount() - countPlannedKeys(load);
    growthWriteNumber =
        load.keys() >= growth.freeKeyCount() ? Math.max(1, freeKeyCount / load.workers()) : 0;
    growthBytes = growth.bytes() / load.workers();
    remainingBytes = new AtomicLong(bytes);
    unplannedWriteCount = new AtomicLong(-load.computeWriteCount() / load.workers());
    unreservedKeyCount = load.keys() - load.computeWriteCount();
  }

  /** Throws unless the planned load fits on {@code node}, whose reply to INFO is {@code info}. */
  static void checkPlannedLoad(String node, ServerInfo info, LoadSettings load) throws IOException {
    long plannedBytes =
        (long)
            (load.computeWriteCount()
                * estimateStoredBytes(ProbeCodec.HEADER_BYTES + load.computeMeanPayloadBytes()));
    long availableBytes = computeAvailableBytes(info, load);
    if (plannedBytes > availableBytes) {
      String limit = getLimitName(info);
      throw new PermanentSetupException(
          "%s has %s=%s and used_memory=%s, but the load and its read need %s bytes; free memory, or lower load.rate, load.duration or load.payload_bytes"
              .formatted(
                  node,
                  limit,
                  info.getNumber(limit),
                  info.getNumber("used_memory"),
                  plannedBytes + computeReservedBytes(info, load)));
    }
  }

  /**
   * Returns one worker's share of the memory that is available on every node that answers. The load
   * outlasts {@code load.duration} until the fault has settled.
   */
  static MemoryBudget queryWorkerShare(AttemptPlan plan, RedisConnector connector)
      throws IOException {
    LoadSettings load = plan.settings().load();
    List<Long> availableBytes = new ArrayList<>();
    KeyTableGrowth growth = new KeyTableGrowth(Long.MAX_VALUE, 0);
    List<IOException> failures = new ArrayList<>();
    for (ProcessPlan node : plan.getProcesses(Role.DATABASE)) {
      try {
        ServerInfo info = connector.queryInfo(node.name());
        availableBytes.add(computeAvailableBytes(info, load));
        KeyTableGrowth nodeGrowth = KeyTableGrowth.predictGrowth(info);
        if (!isReserved(nodeGrowth, load)) {
          growth = growth.combineWith(nodeGrowth);
        }
      } catch (IOException e) {
        failures.add(e);
      }
    }
    if (availableBytes.isEmpty()) {
      throw failures.get(0);
    }
    return new MemoryBudget(Collections.min(availableBytes) / load.workers(), load, growth);
  }

  /**
   * Polls {@code node} while {@code active} holds, because another application may take the memory
   * that was free at the start.
   */
  void monitorNode(
      String node, RedisConnector connector, LoadSettings load, BooleanSupplier active) {
    BlockingTasks.scheduleTask(
        "polling the memory of " + node,
        POLL_INTERVAL,
        () -> {
          if (active.getAsBoolean()) {
            if (isFull(node, connector, load)) {
              fullNodes.add(node);
            } else {
              fullNodes.remove(node);
            }
            monitorNode(node, connector, load, active);
          }
        });
  }

  /**
   * The margin never exceeds what the workers may still write, so the load's own writes cannot
   * reach it. A node that a fault has made unreachable must not stop the load.
   */
  private boolean isFull(String node, RedisConnector connector, LoadSettings load) {
    try {
      ServerInfo info = connector.queryInfo(node);
      long limitBytes = info.getNumber(getLimitName(info));
      long usedBytes = info.getNumber("used_memory") - info.getNumber("mem_not_counted_for_evict");
      double writeBytes =
          estimateStoredBytes(ProbeCodec.HEADER_BYTES + load.computeMeanPayloadBytes());
      long marginWriteCount = Math.min(MARGIN_SECONDS * load.rate(), load.computeWriteCount() / 4);
      double marginBytes =
          Math.min(marginWriteCount * writeBytes, (double) remainingBytes.get() * load.workers());
      return limitBytes > 0 && limitBytes - usedBytes < MARGIN_BYTES + marginBytes;
    } catch (IOException unreachable) {
      return false;
    }
  }

  boolean isExhausted() {
    return remainingBytes.get() <= 0 || !fullNodes.isEmpty();
  }

  /** A write beyond the plan may create a key for which no memory was reserved. */
  void recordWrite(int valueLength) {
    long count = unplannedWriteCount.incrementAndGet();
    int keyBytes = count > 0 && count <= unreservedKeyCount ? KEY_BYTES : 0;
    long tableBytes = count > 0 && count == growthWriteNumber ? growthBytes : 0;
    remainingBytes.addAndGet(-keyBytes - tableBytes - (long) estimateStoredBytes(valueLength));
  }

  /**
   * The allocator's size classes add up to a quarter, and a list's node adds about 48 bytes to at
   * least 4 KiB. The rest is margin.
   */
  static double estimateStoredBytes(double valueLength) {
    return 1.35 * (valueLength + ELEMENT_OVERHEAD_BYTES);
  }

  private static long computeAvailableBytes(ServerInfo info, LoadSettings load) {
    long limitBytes = info.getNumber(getLimitName(info));
    return limitBytes == 0
        ? Long.MAX_VALUE
        : limitBytes - info.getNumber("used_memory") - computeReservedBytes(info, load);
  }

  /** Keys, client buffers and the replication backlog also count towards {@code maxmemory}. */
  private static long computeReservedBytes(ServerInfo info, LoadSettings load) {
    KeyTableGrowth growth = KeyTableGrowth.predictGrowth(info);
    return countPlannedKeys(load) * KEY_BYTES
        + (isReserved(growth, load) ? growth.bytes() : 0)
        + (long) load.clients() / load.clientsPerConnection() * CONNECTION_BYTES
        + (long) estimateStoredBytes(RedisRowReader.MAX_BUFFERED_BYTES)
        + Math.max(0, info.getNumber("repl_backlog_size") - info.getNumber("repl_backlog_histlen"));
  }

  private static boolean isReserved(KeyTableGrowth growth, LoadSettings load) {
    return countPlannedKeys(load) >= growth.freeKeyCount();
  }

  private static long countPlannedKeys(LoadSettings load) {
    return Math.min(load.keys(), load.computeWriteCount());
  }

  private static String getLimitName(ServerInfo info) {
    return info.getNumber("maxmemory") > 0 ? "maxmemory" : "total_system_memory";
  }
}

package org.lossmeter.benchmarks;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.lossmeter.common.Json;
import org.lossmeter.ledger.LedgerNodeMain;
import org.lossmeter.ledger.LedgerSession;
import org.lossmeter.ledger.LedgerWriter;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.EventLoops;
import org.lossmeter.network.LinkTable;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.process.ControlRequest;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.SettingsLoader;

/**
 * Committed acks per second on three nodes with fsync. Both stores get the same records of 300 acks
 * of 24 bytes, although lossmeter's own encoding needs about 1 byte per ack.
 */
final class LedgerSuite implements LedgerWriter.Listener {
  private static final int ACKS_PER_RECORD = 300;
  private static final int BYTES_PER_ACK = 24;
  private static final int RECORDS_IN_FLIGHT = 400;
  private static final int ETCD_RECORDS = 40_000;
  private static final int LEDGER_RECORDS = 100_000;

  private final byte[] record;
  private final LedgerWriter writer;
  private final CompletableFuture<Long> warmUpEndNanos = new CompletableFuture<>();
  private final CompletableFuture<Long> endNanos = new CompletableFuture<>();
  private long appendedCount;

  private LedgerSuite(Dialer dialer, EventLoop loop, byte[] record) {
    this.record = record;
    this.writer = LedgerWriter.open(dialer.getPlan(), dialer, loop, "benchmark", this);
  }

  static void runRound(BenchmarkOptions options, Figures figures) throws Exception {
    byte[] record = new byte[ACKS_PER_RECORD * BYTES_PER_ACK];
    ThreadLocalRandom.current().nextBytes(record);
    double own =
        figures.addValue(
            "ledger (million acks/s)", measureRecordRate(options, record) * ACKS_PER_RECORD / 1e6);
    double etcd =
        figures.addValue(
            "etcd (million acks/s)",
            EtcdReference.measureRecordRate(options, record, RECORDS_IN_FLIGHT, ETCD_RECORDS)
                * ACKS_PER_RECORD
                / 1e6);
    double disk =
        figures.addValue(
            "three files with fsync (million acks/s)",
            DiskReference.measureRecordRate(options, record, RECORDS_IN_FLIGHT, LEDGER_RECORDS)
                * ACKS_PER_RECORD
                / 1e6);
    figures.addValue("ledger / etcd", own / etcd);
    figures.addValue("ledger / three files", own / disk);
  }

  @Override
  public void onCommit(long committedEntryCount) {
    if (committedEntryCount >= LEDGER_RECORDS) {
      warmUpEndNanos.complete(System.nanoTime());
    }
    if (committedEntryCount == 2L * LEDGER_RECORDS) {
      endNanos.complete(System.nanoTime());
    }
    for (;
        appendedCount < Math.min(2L * LEDGER_RECORDS, committedEntryCount + RECORDS_IN_FLIGHT);
        appendedCount++) {
      writer.append(record);
    }
  }

  @Override
  public void onFenced() {
    endNanos.completeExceptionally(new IOException("the stream was fenced before its last commit"));
  }

  private static double measureRecordRate(BenchmarkOptions options, byte[] record)
      throws Exception {
    AttemptPlan plan = LoopbackPlans.createPlan(SettingsLoader.load(null, List.of(), 1));
    EventLoopGroup group = EventLoops.createGroup(1, "writer");
    try (Workspace workspace = options.createWorkspace();
        Dialer dialer = new Dialer(plan, "benchmark", new LinkTable())) {
      startNodes(workspace, plan);
      LedgerSuite load = new LedgerSuite(dialer, group.next(), record);
      group.execute(() -> load.onCommit(0));
      long nanos = load.endNanos.get(5, TimeUnit.MINUTES) - load.warmUpEndNanos.get();
      try (LedgerSession session = LedgerSession.open(plan, dialer, 1)) {
        Workspace.checkCount(
            "the sealed entry count",
            2L * LEDGER_RECORDS,
            session.seal().get().streams().get(0).entryCount());
      }
      return LEDGER_RECORDS / (nanos / 1e9);
    } finally {
      EventLoops.shutDownGroup(group);
    }
  }

  private static void startNodes(Workspace workspace, AttemptPlan plan)
      throws IOException, InterruptedException {
    for (ProcessPlan node : plan.getProcesses(Role.LEDGER)) {
      String prefix = workspace.resolvePath(node.name()).toString();
      ProcessConfiguration configuration =
          new ProcessConfiguration(
              plan,
              node.name(),
              1,
              Workspace.HOST,
              prefix + ".data",
              prefix + ".runtime",
              null,
              null);
      workspace.startJava(
          node.name(),
          LedgerNodeMain.class,
          Files.write(Path.of(prefix + ".json"), Json.toBytes(configuration)));
    }
    for (ProcessPlan node : plan.getProcesses(Role.LEDGER)) {
      workspace.awaitOutput(node.name(), ControlRequest.READY_LINE);
    }
  }
}

package org.lossmeter.controller.shell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.controller.port.ReadRequest;
import org.lossmeter.controller.port.StoredRows;
import org.lossmeter.ledger.LedgerNodeMain;
import org.lossmeter.ledger.LedgerSession;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.EventLoops;
import org.lossmeter.network.LinkTable;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.process.ProcessContext;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.SettingsLoader;

/** Runs the recording's port on a real ledger whose third node never starts. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StoredRecordingTest {
  private final AttemptPlan plan =
      LoopbackPlans.createPlan(SettingsLoader.load(null, List.of("ledger.quorum_timeout=60s"), 2));
  private final EventLoopGroup group = EventLoops.createGroup(1, "test-rows");
  private final List<AutoCloseable> resources = new ArrayList<>();
  @TempDir Path directory;

  @BeforeEach
  void startLedgerMajority() throws IOException {
    for (String node : List.of("ledger-1", "ledger-2")) {
      ProcessConfiguration configuration =
          new ProcessConfiguration(
              plan,
              node,
              1,
              "127.0.0.1",
              Files.createTempDirectory(directory, "data").toString(),
              Files.createTempDirectory(directory, "runtime").toString(),
              null,
              null);
      resources.add(LedgerNodeMain.startServer(new ProcessContext(configuration)));
    }
  }

  @AfterEach
  void closeResources() throws Exception {
    EventLoops.shutDownGroup(group);
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void replacementLoadsRowsThatSpanSeveralEntries() {
    ReadRows large =
        new ReadRows(
            RowScan.of(drawRows(1, 3_000_000)), RowScan.of(drawRows(2, 100)), drawRows(3, 100));
    ReadRows small = new ReadRows(RowScan.of(drawRows(4, 100)), RowScan.empty());
    StoredRecording first = openRecording(1);
    StoredRows storedLarge = first.storeRows(large).join();
    StoredRows storedSmall = first.storeRows(small).join();

    StoredRecording replacement = openRecording(2);

    assertThat(storedLarge.endIndex() - storedLarge.firstIndex()).isGreaterThan(1);
    assertThat(listSets(replacement.loadRows(storedLarge).join())).isEqualTo(listSets(large));
    assertThat(listSets(replacement.loadRows(storedSmall).join())).isEqualTo(listSets(small));
  }

  @Test
  void sealRefusesFurtherRowsAndItsReplaySkipsTheStoredOnes() {
    openRecording(1).storeRows(ReadRows.empty()).join();
    SealEvidence seal = openSession(2).seal().join();
    StoredRecording recording = openRecording(3);

    recording.replayStreams(seal).join();

    assertThat(seal.streams()).extracting(stream -> stream.name()).containsExactly("rows.1");
    assertThatThrownBy(() -> recording.storeRows(ReadRows.empty()).join())
        .hasRootCauseMessage("the ledger was sealed before the rows were committed");
  }

  @ParameterizedTest
  @CsvSource({"database.cluster=staging, controller", "seed=1, database-2"})
  void onlyAnAttachedNodeIsReadByTheControllersAgent(String setting, String expectedHost) {
    AttemptPlan spread =
        plan.withSettings(SettingsLoader.load(null, List.of(setting, "fault.type=none"), 2))
            .withProcesses(
                plan.processes().stream()
                    .map(
                        process ->
                            new ProcessPlan(
                                process.name(),
                                process.role(),
                                process.number(),
                                new Endpoint(process.name(), 1),
                                process.address()))
                    .toList());
    StoredRecording recording =
        new StoredRecording(
            () -> spread,
            agent -> {
              if (agent.host().startsWith("ledger-")) {
                return null;
              }
              throw new UnsupportedOperationException(agent.host());
            },
            openSession(1),
            new RowStream(plan, createDialer(), group.next(), 1),
            directory.resolve("staging"));

    assertThatThrownBy(() -> recording.readRows("database-2")).hasMessage(expectedHost);
    assertThatThrownBy(
            () -> recording.readNewRows(new ReadRequest("database-2", "", "", "round-1")))
        .hasMessage(expectedHost);
  }

  private StoredRecording openRecording(long controllerId) {
    return new StoredRecording(
        () -> plan,
        agent -> null,
        openSession(controllerId),
        new RowStream(plan, createDialer(), group.next(), controllerId),
        directory.resolve("staging"));
  }

  private LedgerSession openSession(long controllerId) {
    LedgerSession session = LedgerSession.open(plan, createDialer(), controllerId);
    resources.add(0, session);
    return session;
  }

  private Dialer createDialer() {
    return new Dialer(plan, "controller", new LinkTable());
  }

  private static List<IdentitySet> listSets(ReadRows rows) {
    return List.of(rows.state().valid(), rows.log().valid(), rows.missing());
  }

  /**
   * Each sequence number is present with a probability of one half, so the set does not compress.
   */
  private static IdentitySet drawRows(int clientId, int lastSequence) {
    Random random = new Random(clientId);
    IdentitySet rows = new IdentitySet();
    for (int sequence = 1; sequence <= lastSequence; sequence++) {
      if (random.nextBoolean()) {
        rows.add(clientId, sequence, sequence);
      }
    }
    return rows;
  }
}

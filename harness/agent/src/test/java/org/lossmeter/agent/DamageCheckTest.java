package org.lossmeter.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.DamageCheck;
import org.lossmeter.adapter.ExpectedRows;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.common.Endpoint;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.LinkTable;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

/** {@link FakeAdapter} fails every read of the application's rows. */
class DamageCheckTest {
  private static final String ATTEMPT_ID = "a".repeat(16);
  private static final int APPLICATION_CLIENT_ID = 2;

  @AfterEach
  void resetAdapter() {
    FakeAdapter.ROW_SOURCE.remove();
  }

  @Test
  void missingProbesCountAlthoughTheApplicationsReadFails() {
    assertThat(checkNode(1, 4)).extracting(RestoreObservation::rowCount).containsExactly(2L);
  }

  @Test
  void unreadApplicationRowsAreNotMissing() {
    assertThat(checkNode(1, 2, 3, 4)).isEmpty();
  }

  /** Probes 1 to 3 and five rows of the application are required, and probe 4 follows them. */
  private static List<RestoreObservation> checkNode(long... storedSequences) {
    FakeAdapter.ROW_SOURCE.set(
        sink -> {
          byte[] key = {'k'};
          for (long sequence : storedSequences) {
            byte[] value = new byte[ProbeCodec.HEADER_BYTES];
            new ProbeCodec(ATTEMPT_ID).encodeHeader(1, sequence, key, 0, 1, value, 0, value.length);
            sink.acceptRow(key, 0, 1, value, 0, value.length);
          }
        });
    IdentitySet required = new IdentitySet();
    required.add(1, 1, 3);
    required.add(APPLICATION_CLIENT_ID, 1, 5);
    IdentitySet witnesses = new IdentitySet();
    witnesses.add(1, 4, 4);
    ExpectedRows expected = new ExpectedRows(required, witnesses, new IdentitySet(), required);
    List<RestoreObservation> observations = new ArrayList<>();
    AttemptPlan plan = createPlan();
    try (Dialer dialer = new Dialer(plan, "controller", new LinkTable())) {
      new DamageCheck(
              new AdapterContext(plan, dialer, LocalConfiguration.load(null)),
              1,
              "database-1",
              "database-2",
              RowReader.NO_CURSOR,
              expected,
              observations::add)
          .checkAllRows();
    }
    return observations;
  }

  private static AttemptPlan createPlan() {
    TrialSettings loaded =
        SettingsLoader.load(null, List.of("seed=1", "fault.type=none", "load.clients=1"), 2);
    TrialSettings settings =
        loaded.withLoad(loaded.load().withApplication("shop").withApplicationClients(1));
    Endpoint unused = new Endpoint(AgentOptions.LOOPBACK_HOST, 0);
    List<ProcessPlan> processes =
        settings.listProcesses().stream()
            .map(process -> ProcessPlan.of(process, unused, () -> unused))
            .toList();
    return new AttemptPlan(ATTEMPT_ID, "", Map.of(), settings, processes, List.of(), 0);
  }
}

package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.lossmeter.adapter.ClusterCapturer;
import org.lossmeter.adapters.postgresql.CapturedServer.Sender;
import org.lossmeter.settings.ClusterCapture;

/** Every standby has the default name, which the primary's senders cannot tell apart. */
class PostgresqlCapturerTest {
  private static final Sender STANDBY = new Sender("walreceiver", true);
  private static final CapturedServer PRIMARY = createServer("a", true, false, STANDBY, STANDBY);

  @Test
  void directStandbysMayShareAName() {
    ClusterCapturer.Report report =
        describeStandbys(
            createServer("b", false, true, new Sender("reporting", true)),
            createServer("c", false, true, new Sender("walreceiver", false)));

    assertThat(report.unsupported()).isEmpty();
    assertThat(report.outsidePeers())
        .containsExactly(
            new ClusterCapture.Peer("the standby reporting of b", false, "reporting"),
            new ClusterCapture.Peer("the log receiver walreceiver of c", false, "walreceiver"));
  }

  @Test
  void outsideStandbyDoesNotHideACascade() {
    ClusterCapturer.Report report =
        describeStandbys(createServer("b", false, true, STANDBY), createServer("c", false, true));

    assertThat(report.unsupported()).singleElement().asString().startsWith("c may stream from b");
  }

  @Test
  void outsideStandbyDoesNotHideADisconnectedOne() {
    ClusterCapturer.Report report =
        describeStandbys(createServer("b", false, true), createServer("c", false, false));

    assertThat(report.unsupported()).containsExactly("c does not stream from the primary a");
    assertThat(report.outsidePeers()).hasSize(1);
  }

  private static ClusterCapturer.Report describeStandbys(
      CapturedServer first, CapturedServer second) {
    return PostgresqlCapturer.describeCluster(List.of(PRIMARY, first, second), List.of(), null);
  }

  private static CapturedServer createServer(
      String address, boolean primary, boolean streaming, Sender... senders) {
    return new CapturedServer(
        address,
        "15.0",
        primary,
        streaming,
        false,
        false,
        new TreeMap<>(),
        Map.of(),
        List.of(),
        Map.of(),
        List.of(senders),
        List.of(),
        List.of());
  }
}

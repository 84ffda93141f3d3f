package org.lossmeter.coordinator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.CampaignManifest;

class ManifestRecipientsTest {
  private static final List<Endpoint> AGENTS =
      IntStream.range(0, 1000).mapToObj(index -> new Endpoint("host" + index, 1)).toList();
  private static final CampaignManifest MANIFEST =
      CampaignManifest.createInitial("night", "plan", Map.of());
  private static final CampaignManifest STARTED =
      MANIFEST
          .withSequenceNumber(1)
          .withOpenAttempts(List.of(new CampaignManifest.OpenAttempt("id", "trial", 1, Map.of())));

  private final ManifestRecipients recipients = new ManifestRecipients();

  @Test
  void sendsAStartToSpreadReplicasAndToAgentsThatMissedTheLastBroadcast() {
    recipients.recordStored(AGENTS.subList(0, 999));

    recipients.recordUpdate(MANIFEST, STARTED);

    assertThat(recipients.listRecipients(AGENTS))
        .hasSize(ManifestRecipients.REPLICA_COUNT + 1)
        .contains(AGENTS.get(0), AGENTS.get(500), AGENTS.get(999));
    recipients.recordStored(recipients.listRecipients(AGENTS));
    assertThat(recipients.listRecipients(AGENTS)).isEmpty();
  }

  @Test
  void replacesUnreachableReplicas() {
    recipients.recordStored(AGENTS);
    recipients.recordUpdate(MANIFEST, STARTED);
    recipients.recordStored(recipients.listRecipients(AGENTS));

    assertThat(recipients.listRecipients(AGENTS.subList(1, 21))).hasSize(20);
  }

  @Test
  void sendsFindingsSealsAndNewCoordinatorsToEveryAgent() {
    CampaignManifest.Finding finding =
        new CampaignManifest.Finding(
            "trial", CampaignManifest.Severity.MISSING_ACK, 1, 1, null, false);
    for (CampaignManifest next :
        List.of(
            STARTED.withFindings(Map.of("id", finding)),
            STARTED.withOpen(false),
            STARTED.withGeneration(2))) {
      recipients.recordStored(AGENTS);

      recipients.recordUpdate(MANIFEST, next);

      assertThat(recipients.listRecipients(AGENTS)).isEqualTo(AGENTS);
    }
  }
}

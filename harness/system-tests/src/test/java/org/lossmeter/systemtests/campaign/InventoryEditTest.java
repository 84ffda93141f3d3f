package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.result.Verdict.LOSS;
import static org.lossmeter.result.Verdict.ZERO_LOSS;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.systemtests.LossmeterProcess;

/** Edits the inventory while a real coordinator schedules simulated trials. */
@Tag("extended")
class InventoryEditTest extends SimulatedCampaignFixture {
  @Test
  void replacesEveryMachineAndCollectsTheLossOnTheDrainedOnes() throws Exception {
    List<Endpoint> oldAgents = fleet.listAgents().subList(0, 2);
    List<Endpoint> newAgents = fleet.listAgents().subList(2, 6);
    writeInventory("fleet/inventory.yaml", oldAgents);
    fixture.writeCampaign(2, 0, LOAD);
    LossmeterProcess campaign = fixture.startCampaign("out", "--parallel=1");
    SimulatedController first = awaitNextController();
    campaign.awaitStderr("ledger nodes share the machine");

    writeInventory("fleet/inventory.yaml", newAgents);
    campaign.waitUntil(() -> fixture.readStatus("out").contains(oldAgents.get(0) + " is draining"));
    campaign.waitUntil(() -> fixture.readStatus("out").contains("4 of 6 machines"));
    first.finishAttempt(3);
    SimulatedController second = awaitNextController();
    assertThat(second.getPlan().getAgents()).containsExactlyInAnyOrderElementsOf(newAgents);
    for (Endpoint agent : oldAgents) {
      campaign.awaitStderr(agent + " is drained");
      fleet.disconnectAgent(agent);
    }
    second.finishAttempt(0);

    assertThat(campaign.awaitExit(3).readStderr()).contains("was sealed");
    assertThat(fixture.readVerdicts("out")).containsExactly(List.of(LOSS), List.of(ZERO_LOSS));
  }

  @Test
  void addsMachineOfALaterCampaignOnlyOnceThatHasEndedAndFencesNeither() throws Exception {
    Endpoint own = fleet.listAgents().get(0);
    Endpoint other = fleet.listAgents().get(1);
    writeInventory("fleet/inventory.yaml", List.of(own));
    writeInventory("other.yaml", List.of(other));
    fixture.writeCampaign(2, 0, LOAD);
    LossmeterProcess campaign = fixture.startCampaign("out", "--parallel=1");
    SimulatedController first = awaitNextController();
    try (CampaignFixture otherFixture =
        new CampaignFixture(
            directory, List.of("--inventory=other.yaml", "--credentials=fleet/credentials"))) {
      LossmeterProcess later = otherFixture.startCampaign("later", "--parallel=1");
      SimulatedController laterFirst = awaitNextController();

      writeInventory("fleet/inventory.yaml", List.of(other));
      campaign.awaitStderr("in use by the run " + fixture.readCampaignId("later"));
      laterFirst.finishAttempt(0);
      awaitNextController().finishAttempt(0);
      later.awaitExit(0);
    }
    campaign.awaitStderr(other + " was added");
    first.finishAttempt(0);

    SimulatedController second = awaitNextController();
    assertThat(second.getPlan().getAgents()).containsExactly(other);
    second.finishAttempt(0);
    campaign.awaitExit(0);
  }

  @Test
  void refusesAnAgentWithTwoNames() throws Exception {
    Endpoint agent = fleet.listAgents().get(0);
    Endpoint alias = createAlias(agent);
    writeInventory("fleet/inventory.yaml", List.of(agent, alias));
    fixture.writeCampaign(1, 0, LOAD);

    assertThat(fixture.startCampaign("out").awaitExit(2).readStderr())
        .contains("lists one agent twice, as " + agent + " and " + alias);
  }

  @Test
  void placesNoAttemptOnBothNamesOfAReturnedAgent() throws Exception {
    Endpoint agent = fleet.listAgents().get(0);
    Endpoint alias = createAlias(agent);
    writeInventory("fleet/inventory.yaml", List.of(agent, alias, fleet.listAgents().get(1)));
    fleet.disconnectAgent(agent);
    fixture.writeCampaign(2, 0, LOAD);
    LossmeterProcess campaign = fixture.startCampaign("out", "--parallel=1");
    SimulatedController first = awaitNextController();

    fleet.reconnectAgent(agent);
    campaign.awaitStderr(agent + " is reachable");
    campaign.awaitStderr(alias + " is reachable");
    first.finishAttempt(0);
    SimulatedController second = awaitNextController();
    assertThat(second.getPlan().getAgents().containsAll(List.of(agent, alias))).isFalse();
    second.finishAttempt(0);

    campaign.awaitExit(0);
  }

  /** An IPv4 address can also be written as one number. */
  private static Endpoint createAlias(Endpoint agent) throws IOException {
    int address = ByteBuffer.wrap(InetAddress.getByName(agent.host()).getAddress()).getInt();
    return new Endpoint(Integer.toString(address), agent.port());
  }

  private void writeInventory(String name, List<Endpoint> agents) throws IOException {
    Files.write(directory.resolve(name), Json.toBytes(Map.of("hosts", agents)));
  }
}

package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThatCode;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.common.Json;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

@Tag("extended")
@Tag("postgresql")
class ParameterCheckTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  /** The vendor's sample has every unit, alias and automatic value. */
  @Test
  void confirmsEveryLineOfTheSampleFileAndRefusesAnotherValue(@TempDir Path directory)
      throws IOException {
    LocalConfiguration machine = LocalConfiguration.load(null);
    assumeThatCode(() -> ServerProgram.findProgram(machine)).doesNotThrowAnyException();
    String shareDirectory =
        ServerPrograms.runProgram(
            List.of(ServerProgram.findProgram(machine).resolveTool("pg_config"), "--sharedir"));
    Files.writeString(
        directory.resolve("a.conf"),
        Files.readString(Path.of(shareDirectory, "postgresql.conf.sample"))
                .replaceAll("(?m)^#(?!include)(\\w+ = )", "$1")
            + "work_mem = 5MB\n");
    Path localFile =
        Files.writeString(
            directory.resolve("local.yaml"), "configurations: {own: {server: a.conf}}");
    cluster.startConfiguredCluster(
        directory, localFile, "postgresql", "database.configuration=own");

    cluster.killNode(NODE_3);
    cluster.startNode(NODE_3, "--work_mem=6MB");

    assertThatThrownBy(cluster.getObserver()::initializeCluster)
        .isInstanceOf(PermanentSetupException.class)
        .hasMessageEndingWith("work_mem is '5MB', but database-3 runs '6144'");
  }

  @Test
  void refusesAnotherTagOfARunningPatroni(@TempDir Path directory) throws IOException {
    LocalConfiguration machine = LocalConfiguration.load(null);
    assumeThatCode(() -> PatroniFile.findInterpreter(machine)).doesNotThrowAnyException();
    List<String> files =
        List.of(
            Files.writeString(
                    directory.resolve("a.yml"), "tags: {nosync: true, nofailover: false, rack: a}")
                .toString());
    ObjectNode running = Json.getMapper().createObjectNode();
    PatroniFile file = PatroniFile.loadFiles(files, files, false, running, 150000, machine);

    assertThatThrownBy(() -> file.confirmTags(running)).hasMessageContaining("tags.nosync is true");
    file.confirmTags(running.put("nosync", true));
    assertThatThrownBy(() -> file.confirmTags(running.put("nofailover", true)))
        .hasMessageContaining("tags.nofailover is false");
  }

  @Test
  void refusesAnotherValueInPatronisDynamicConfiguration(@TempDir Path directory)
      throws IOException {
    LocalConfiguration machine = LocalConfiguration.load(null);
    assumeThatCode(() -> PatroniFile.findInterpreter(machine)).doesNotThrowAnyException();
    List<String> files =
        List.of(
            Files.writeString(directory.resolve("a.yml"), "bootstrap: {dcs: {failsafe_mode: true}}")
                .toString());
    ObjectNode running = Json.getMapper().createObjectNode();
    PatroniFile file = PatroniFile.loadFiles(files, files, false, running, 150000, machine);
    TrialSettings settings = SettingsLoader.load(null, List.of(), 2);
    file.confirmDynamicSection(settings, running.put("failsafe_mode", true));

    assertThatThrownBy(
            () -> file.confirmDynamicSection(settings, running.put("failsafe_mode", false)))
        .isInstanceOf(PermanentSetupException.class)
        .hasMessageEndingWith("failsafe_mode is true, but Patroni runs 'false'");

    // A value that Patroni's own loader replaces is not listed, and so not compared.
    ((ObjectNode) file.dynamic()).put("failsafe_mode", false);
    file.confirmDynamicSection(settings, running);
    assertThat(file.describeConfiguration(settings, List.of()).lines()).isEmpty();
  }
}

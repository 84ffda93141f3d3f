package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.function.Uncheck;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.LaunchCommand;
import org.lossmeter.adapter.LocalTool;
import org.lossmeter.adapters.server.ServerLauncher;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.ReplicationResolver;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.ToolDefinition;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.reader.OverrideFormatter;

/** What {@code failover.tool} makes of an entry in {@code failover_tools}, without a server. */
class CommandToolTest {
  private static final String FAILING_COMMAND =
      "[sh, -c, 'echo login $(cat \"$LOSSMETER_PASSWORD_FILE\") refused; exit 1']";

  @TempDir Path directory;

  @BeforeEach
  void createFiles() throws IOException {
    for (String name : List.of("postgres", "daemon")) {
      assertThat(
              Files.writeString(directory.resolve(name), "#!/bin/sh\n")
                  .toFile()
                  .setExecutable(true))
          .isTrue();
    }
    for (String name :
        List.of("script.sh", "listed.conf", "absolute.conf", "option.conf", "version")) {
      Files.writeString(directory.resolve(name), "1");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {start: ./daemon}                     | ''
          {monitor: ./daemon}                   | failover-manager
          {start: ./daemon, router: ./daemon}   | router-1 router-2
          {monitor: ./daemon, router: ./daemon} | failover-manager router-1 router-2
          """)
  void topologyHasOnlyTheProcessesOfTheEntry(String entry, String expectedNames)
      throws IOException {
    TrialSettings settings = loadSettings(entry, "load.workers=2");

    assertThat(String.join(" ", settings.describeTopology().listNames(Role.FAILOVER_MANAGER)))
        .isEqualTo(expectedNames);
    assertThat(settings.conditions().usesNamespaces()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"daemon", "script.sh", "listed.conf", "absolute.conf", "option.conf", "version"})
  void digestCoversEveryFileAndTheVersion(String name) throws IOException {
    String entry =
        "{start: ./daemon, setup: [sh, script.sh, '%s', '--config=%s'], files: listed.conf, version: [sh, -c, 'cat version']}"
            .formatted(directory.resolve("absolute.conf"), directory.resolve("option.conf"));
    ToolDefinition original = loadSettings(entry).failover().definition();
    assertThat(loadSettings(entry).failover().definition()).isEqualTo(original);

    Files.writeString(directory.resolve(name), "2");

    assertThat(loadSettings(entry).failover().definition().sha256())
        .isNotEqualTo(original.sha256());
  }

  @ParameterizedTest
  @CsvSource({"absolute.conf, true", "option.conf, true", "tool.log, false"})
  void digestCoversTheFilesThatAScriptNames(String name, boolean isInput) throws IOException {
    Files.writeString(directory.resolve("tool.log"), "1");
    Files.writeString(
        directory.resolve("script.sh"),
        ". %s >>%s".formatted(directory.resolve("option.conf"), directory.resolve("tool.log")));
    String entry =
        "{start: [sh, -c, 'exec tool -f %s'], setup: [sh, script.sh]}"
            .formatted(directory.resolve("absolute.conf"));
    ToolDefinition original = loadSettings(entry).failover().definition();

    Files.writeString(directory.resolve(name), "2");

    assertThat(loadSettings(entry).failover().definition().equals(original)).isNotEqualTo(isInput);
  }

  @Test
  void digestCoversArgumentsWhichTheSettingsOmit() throws IOException {
    List<String> digests = new ArrayList<>();
    for (String entry :
        List.of(
            "{start: [./daemon, --secret=1]}",
            "{start: [./daemon, --secret=2]}",
            "{monitor: [./daemon, --secret=2]}",
            "{monitor: [./daemon, --secret=2], server_arguments: --secret=3}")) {
      TrialSettings settings = loadSettings(entry);
      assertThat(Json.getMapper().writeValueAsString(settings)).doesNotContain("secret", "daemon");
      digests.add(settings.failover().definition().sha256());
    }

    assertThat(digests).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {router: ./daemon}                | seed=1 | needs start, a daemon beside each server, or monitor
          {start: ./daemon --fast}          | seed=1 | must be a list of a program and its arguments
          {start: ./daemon, rejion: a}      | seed=1 | rejoin
          {start: no-such-daemon}           | seed=1 | which is not on PATH; write ./no-such-daemon
          {start: ./script.sh}              | seed=1 | which is not an executable file
          {start: ./daemon, files: absent}  | seed=1 | failover_tools.ours.files has absent, which is not a file
          {start: ./daemon, version: 'false'} | seed=1 | failover_tools.ours.version exited with code 1
          {start: ./daemon} | failover.tool=theirs     | the failover_tools in --local-config are [ours]
          {start: ./daemon} | failover.manager=builtin | needs failover.manager: command
          {start: ./daemon} | conditions.network=proxy | needs conditions.network: namespace
          {start: ./daemon} | fault.steps={action: signal, signal: kill, target: primary, trigger: election} | reports no elections
          {start: ./daemon} | fault.type=switchover    | switchover
          {start: ./daemon} | fault.steps={action: link-stall, target: primary, peers: failover-manager} | selector "failover-manager"
          """)
  void refusesAnEntryOrSettingThatCannotRun(String entry, String override, String expectedMessage) {
    assertThatThrownBy(() -> Adapters.validateSettings(loadSettings(entry, override)))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void overridesNameTheToolWithoutItsDefinition() throws IOException {
    assertThat(OverrideFormatter.formatOverrides(loadSettings("{start: ./daemon}")))
        .contains("failover.tool=ours")
        .noneMatch(override -> override.startsWith("failover.definition"));
  }

  @Test
  void refusesTheManagerWithoutATool() {
    assertThatThrownBy(
            () ->
                SettingsLoader.load(
                    null, List.of("database.type=postgresql", "failover.manager=command"), 8))
        .hasMessageContaining("needs failover.tool");
  }

  @Test
  void failedSetupIsQuotedWithoutThePassword() throws IOException {
    ProcessConfiguration node =
        createProcess("{start: 'true', setup: " + FAILING_COMMAND + "}", "database-1");
    ServerLauncher launcher = createLauncher();
    launcher.prepareLaunch(node);

    assertMaskedFailure(node, launcher);
  }

  @ParameterizedTest
  @ValueSource(strings = {"failover-manager", "router-1"})
  void failedDaemonIsQuotedWithoutThePassword(String name) throws IOException {
    ProcessConfiguration process =
        createProcess("{monitor: " + FAILING_COMMAND + ", router: " + FAILING_COMMAND + "}", name);
    ServerLauncher launcher = createLauncher();
    Process supervisor =
        new ProcessBuilder(((LaunchCommand.Native) launcher.prepareLaunch(process)).arguments())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output.log").toFile())
            .start();
    try {
      assertMaskedFailure(process, launcher);
    } finally {
      List<ProcessHandle> descendants = supervisor.descendants().toList();
      supervisor.destroyForcibly().onExit().join();
      descendants.forEach(ProcessHandle::destroyForcibly);
    }
  }

  private static void assertMaskedFailure(ProcessConfiguration process, ServerLauncher launcher) {
    LocalTool tool = (LocalTool) Adapters.findFailoverTool(process.plan().settings());

    String stackTrace =
        ExceptionUtils.getStackTrace(catchIOException(() -> tool.setUpProcess(process, launcher)));

    assertThat(stackTrace)
        .doesNotContain(process.plan().managerPassword(), process.plan().token())
        .contains("login *** refused");
  }

  private static ServerLauncher createLauncher() {
    return new ServerLauncher(Adapters.find("postgresql"), (node, serverDirectory) -> List.of());
  }

  private ProcessConfiguration createProcess(String entry, String name) throws IOException {
    return new ProcessConfiguration(
        LoopbackPlans.createPlan(loadSettings(entry)),
        name,
        1,
        "127.0.0.1",
        directory.toString(),
        directory.toString(),
        null,
        directory.resolve("local.yaml").toString());
  }

  private TrialSettings loadSettings(String entry, String... overrides) throws IOException {
    LocalConfiguration machine =
        LocalConfiguration.load(
            Files.writeString(
                directory.resolve("local.yaml"),
                "binary_directories: {postgresql: .}\nfailover_tools: {ours: " + entry + "}"));
    List<String> settings = new ArrayList<>(List.of("database.type=postgresql"));
    settings.addAll(List.of(overrides));
    if (settings.stream().noneMatch(setting -> setting.startsWith("failover.tool="))) {
      settings.add("failover.tool=ours");
    }
    return SettingsLoader.load(
        null,
        settings,
        8,
        stated -> {
          LocalTool tool = (LocalTool) Adapters.findFailoverTool(stated);
          return new ReplicationResolver.Resolution(
              stated.replication(),
              null,
              null,
              null,
              List.of(),
              Uncheck.get(() -> tool.inspectDefinition(stated, machine)));
        });
  }
}

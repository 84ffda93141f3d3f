package org.lossmeter.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the distribution's launcher in environments that differ from a login shell. */
class LauncherTest {
  private static final Path LAUNCHER = Path.of("../cli/src/main/distribution/bin/lossmeter");

  @TempDir Path directory;

  /** Installs the launcher beside a jar whose manifest lists this JVM's class path. */
  @BeforeEach
  void installDistribution() throws IOException {
    Path homeDirectory = directory.resolve("path with spaces");
    Files.copy(
        LAUNCHER, Files.createDirectories(homeDirectory.resolve("bin")).resolve("lossmeter"));

    Manifest manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.put(
        Attributes.Name.CLASS_PATH,
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .map(entry -> Path.of(entry).toUri().toString())
            .collect(Collectors.joining(" ")));
    Path jar = Files.createDirectory(homeDirectory.resolve("lib")).resolve("class-path.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
  }

  @Test
  void runsTrialInPosixLocaleWithAnotherCollectorInJavaToolOptions() throws Exception {
    String output =
        runScript(
            """
            export LC_ALL=C JAVA_TOOL_OPTIONS=-XX:+UseG1GC
            # An unusable cache directory prevents a background class archive dump.
            export XDG_CACHE_HOME="$PWD/script.sh"
            lossmeter trial --set load.clients=4 --set load.rate=400 --set load.duration=4s \\
              --set ledger.quorum_timeout=1m --set replication.mode=async \\
              --set database.calibration_loss=10% --output résultat
            echo "exit code $?"
            ls résultat
            """);

    assertThat(output).contains("exit code 3", "result.json", "résultat/report.html");
  }

  @Test
  @Tag("extended")
  void waitsForTheExitOfTheClassArchiveDump() throws Exception {
    String output =
        runScript(
            """
            export XDG_CACHE_HOME="$PWD/cache"
            mkdir bin
            # Replaces the dump with a process that outlasts its parent-death signal.
            cat >bin/nice <<EOF
            #!/bin/sh
            case "\\$*" in *-Xshare:dump*)
              echo \\$\\$ >>"$PWD/pids"
              exec setpriv --pdeathsig clear sleep 600
            esac
            exec $(command -v nice) "\\$@"
            EOF
            chmod +x bin/nice
            export PATH="$PWD/bin:$PATH"
            # The first trial lists the classes, and the second starts the dump during its setup.
            for output in first second; do
              lossmeter trial --set load.clients=4 --set load.rate=400 --set load.duration=2s \\
                --set ledger.quorum_timeout=1m --set replication.mode=async \\
                --set database.calibration_loss=10% --output $output
            done
            for pid in $(cat pids); do
              if grep -q sleep /proc/$pid/cmdline; then
                echo "dump is running"
                kill $pid
              else
                echo "dump has exited"
              fi
            done
            """);

    assertThat(output).contains("dump has exited").doesNotContain("dump is running");
  }

  @Test
  @Tag("extended")
  void listsTheClassesBeforeALongFirstTrialEnds() throws Exception {
    String output =
        runScript(
            """
            export XDG_CACHE_HOME="$PWD/cache" JAVA_TOOL_OPTIONS=-Dlossmeter.trainingSeconds=3
            sh 'path with spaces/bin/lossmeter' trial --set load.clients=4 --set load.rate=100 \\
              --set load.duration=1h --set ledger.quorum_timeout=1m --output out &
            until [ -e cache/lossmeter/*/classes.list ] || ! kill -0 $!; do sleep 0.2; done
            [ -e out/result.json ] || echo "listed during the trial"
            kill $!
            wait
            ls cache/lossmeter/*
            """);

    assertThat(output).contains("listed during the trial", "classes.list");
  }

  /** Nothing writes them again once the attempt has ended. */
  @Test
  @Tag("extended")
  void syncsTheTokenAndTheProcessListOfAFinishedAttempt() throws Exception {
    String output =
        runScript(
            """
            export XDG_CACHE_HOME="$PWD/script.sh"
            events=+jdk.FileForce#enabled=true,+jdk.FileForce#threshold=0ms
            export LOSSMETER_OPTS="-XX:StartFlightRecording:filename=syncs.jfr,settings=none,$events"
            lossmeter trial --set load.clients=4 --set load.rate=400 --set load.duration=2s \\
              --set ledger.quorum_timeout=1m --set replication.mode=async \\
              --set database.calibration_loss=10% --output out
            """);

    assertThat(RecordingFile.readAllEvents(directory.resolve("syncs.jfr")))
        .as(output)
        .filteredOn(event -> event.hasField("path"))
        .extracting(event -> String.valueOf(event.getString("path")).replaceAll(".*/", ""))
        .contains("database.token", "processes.json");
  }

  @Test
  void refusesTrialWithoutUtilLinux() throws Exception {
    String output =
        runScript(
            """
            mkdir bin
            for program in sh dirname readlink; do ln -s "$(command -v $program)" bin; done
            export PATH="$PWD/bin"
            lossmeter trial --output out
            echo "exit code $?"
            """);

    assertThat(output).contains("util-linux 2.33", "exit code 2");
  }

  @Test
  void dryRunRefusesNamespacesThatTheMachineCannotFilter() throws Exception {
    String output =
        runScript(
            """
            mkdir programs && ln -s /bin/false programs/nft
            PATH=$PWD/programs:$PATH
            lossmeter trial --dry-run --set conditions.network=namespace
            echo "exit code $?"
            """);

    assertThat(output).contains("namespace needs iproute2, nftables", "exit code 2");
  }

  @Test
  void refusesMoreConnectionsThanOpenFileLimit() throws Exception {
    String output =
        runScript(
            """
            ulimit -n 1024
            lossmeter trial --set load.clients=2000 --set load.rate=2000 --output out
            echo "exit code $?"
            """);

    assertThat(output).contains("open file limit is 1024; expected at least 2192", "exit code 2");
  }

  @Test
  void exitsSilentlyOnBrokenPipeButReportsFullDevice() throws Exception {
    Files.createSymbolicLink(directory.resolve("trial"), RecordedTrialTest.FIXTURE);

    // yes(1) returns only after the reader has exited.
    assertThat(runScript("{ yes 2>/dev/null; lossmeter writes trial; echo $? >&2; } | true"))
        .isEqualTo("141\n");
    assertThat(runScript("lossmeter writes trial >/dev/full; echo \"exit code $?\""))
        .contains("the output is incomplete", "exit code 1\n");
    assertThat(runScript("lossmeter completion >/dev/full; echo \"exit code $?\""))
        .contains("the output is incomplete", "exit code 1\n");
  }

  /** Returns the stdout and stderr of {@code script}, in which lossmeter names the launcher. */
  private String runScript(String script) throws IOException, InterruptedException {
    Files.writeString(
        directory.resolve("script.sh"),
        "lossmeter() { sh 'path with spaces/bin/lossmeter' \"$@\"; }\n" + script);
    Path outputFile = directory.resolve("output.log");
    ProcessBuilder builder =
        new ProcessBuilder("sh", "script.sh")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile());
    builder.environment().remove("JAVA_TOOL_OPTIONS");
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process process = builder.start();
    try {
      assertThat(process.waitFor(LossmeterProcess.TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
    return Files.readString(outputFile, UTF_8);
  }
}

package org.lossmeter.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the hook of examples/existing-cluster on a fake Patroni cluster, in virtual time. The member
 * nodeN has the host name dbN and the address 192.0.2.N, and node1 is the first leader.
 */
@Timeout(120)
class ExampleHookTest {
  private static final Path HOOK = Path.of("../../examples/existing-cluster/hook.sh");
  private static final String CLEANUP_COMMAND = "cleanup db1 db2 db3";

  /** Each sleep takes 5 s, and a rebuild 30 s. A hook that still runs after 300 s fails. */
  private static final String FAKE_COMMAND =
      """
      #!/bin/sh
      read -r now <clock
      leader=1 member_prefix=db failing_path= stuck_nodes=
      . ./scenario
      is_streaming() {
        if [ -e "rebuild-node$1" ]; then
          read -r start <"rebuild-node$1"
          [ "$now" -ge $((start + 30)) ]
        else
          case "$leader $stuck_nodes" in *$1*) false ;; esac
        fi
      }
      case "${0##*/} $*" in
        date*) echo "$now" ;;
        sleep*) echo $((now + 5)) >clock; [ "$now" -lt 300 ] ;;
        getent*) echo "192.0.2.${2#"${2%?}"} STREAM $2" ;;
        curl*$leader:8008/replica | curl*[!$leader]:8008/primary | curl*/"$failing_path") exit 22 ;;
        curl*$leader:8008/*)
          for node in 1 2 3; do
            ! is_streaming $node || echo "{\\"application_name\\": \\"node$node\\", \\"client_addr\\": \\"192.0.2.$node\\"}"
          done ;;
        ssh*'patronictl list'*)
          printf 'Cluster\\tMember\\tHost\\tRole\\n'
          for node in 1 2 3; do printf 'staging\\tnode%s\\t%s\\tReplica\\n' $node $member_prefix$node; done ;;
        ssh*'patronictl reinit'*)
          read -r cluster member
          echo "$now" >"rebuild-$member"
          echo "$cluster $member at $now s" >>rebuilds ;;
      esac
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "cleanup db1 db2 db3, db",
    "cleanup db1 db2 db3, 192.0.2.",
    "cleanup 192.0.2.1 192.0.2.2 192.0.2.3, db",
    "apply, db"
  })
  void keepsStreamingStandbysUnderAnyHostName(String arguments, String memberPrefix)
      throws Exception {
    assertThat(listRebuilds(arguments, "member_prefix=" + memberPrefix)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"cleanup db1 db2 db3, db", "cleanup db1 db2 db3, 192.0.2.", "apply, db"})
  void rebuildsOnlyTheStuckStandby(String arguments, String memberPrefix) throws Exception {
    assertThat(listRebuilds(arguments, "stuck_nodes=3 member_prefix=" + memberPrefix))
        .containsExactly("staging node3 at 20 s");
  }

  @Test
  void rebuildsOneStandbyAtATime() throws Exception {
    assertThat(listRebuilds(CLEANUP_COMMAND, "stuck_nodes=23"))
        .containsExactly("staging node2 at 20 s", "staging node3 at 70 s");
  }

  @Test
  void restartsItsTimeoutAfterALeaderChange() throws Exception {
    String scenario = "[ $now -lt 15 ] || leader=2; [ $now -ge 30 ] || stuck_nodes=3";

    assertThat(listRebuilds(CLEANUP_COMMAND, scenario)).isEmpty();
  }

  @Test
  void rebuildsNothingWhileNoLeaderReplies() throws Exception {
    String scenario =
        "[ $now -ge 60 ] || stuck_nodes=3; [ $now -lt 5 ] || [ $now -ge 60 ] || failing_path=primary";

    assertThat(listRebuilds(CLEANUP_COMMAND, scenario)).isEmpty();
  }

  /** Runs the hook. {@code scenario} sets the variables of {@link #FAKE_COMMAND} from $now. */
  private List<String> listRebuilds(String arguments, String scenario)
      throws IOException, InterruptedException {
    Path fake = Files.writeString(directory.resolve("fake"), FAKE_COMMAND);
    Files.setPosixFilePermissions(fake, PosixFilePermissions.fromString("rwx------"));
    for (String name : List.of("curl", "date", "getent", "pg_isready", "sleep", "ssh")) {
      Files.createSymbolicLink(directory.resolve(name), fake);
    }
    Files.writeString(directory.resolve("clock"), "0\n");
    Files.writeString(directory.resolve("scenario"), scenario);
    Path rebuilds = Files.createFile(directory.resolve("rebuilds"));
    Path log = directory.resolve("hook.log");
    ProcessBuilder builder =
        new ProcessBuilder("sh", HOOK.toAbsolutePath().toString())
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.command().addAll(List.of(arguments.split(" ")));
    builder.environment().put("PATH", directory + ":" + System.getenv("PATH"));
    if (arguments.equals("apply")) {
      builder
          .environment()
          .putAll(
              Map.of(
                  "LOSSMETER_ACTION",
                  "restore",
                  "LOSSMETER_ADDRESSES",
                  "db2:5432,db3:5432",
                  "LOSSMETER_PRIMARY_ADDRESS",
                  "db1:5432"));
    }
    Process hook = builder.start();
    try {
      assertThat(hook.waitFor()).as("the exit code, after: %s", Files.readString(log)).isZero();
    } finally {
      hook.destroyForcibly();
    }
    return Files.readAllLines(rebuilds);
  }
}

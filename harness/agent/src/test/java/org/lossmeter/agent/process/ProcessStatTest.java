package org.lossmeter.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import org.junit.jupiter.api.Test;

class ProcessStatTest {
  @Property(tries = 100, seed = "1")
  void parsesFieldsAfterAnyCommandName(@ForAll @Chars({'(', ')', ' ', 'T', '1'}) String name) {
    String line = "7 (" + name + ") S 1 7 7 0 -1 0 0 0 0 0 1 2 30 40 20 0 1 0 555 0 0\n";

    assertThat(ProcessStat.parseLine(line))
        .isEqualTo(new ProcessStat('S', false, 30_000_000, 700_000_000, 555));
  }

  @Test
  void listsTheChildrenOfAProcess() throws Exception {
    Process shell =
        new ProcessBuilder("sh", "-c", "sleep 60 & sleep 60 & echo started; wait").start();
    try {
      assertThat(shell.inputReader(StandardCharsets.UTF_8).readLine()).isEqualTo("started");

      assertThat(ProcessStat.listChildren(ProcessHandle.current())).contains(shell.toHandle());
      assertThat(ProcessStat.listChildren(shell.toHandle()))
          .hasSize(2)
          .containsExactlyInAnyOrderElementsOf(shell.children().toList());
    } finally {
      shell.children().forEach(ProcessHandle::destroyForcibly);
      shell.waitFor();
    }
    assertThat(ProcessStat.listChildren(shell.toHandle())).isEmpty();
  }
}

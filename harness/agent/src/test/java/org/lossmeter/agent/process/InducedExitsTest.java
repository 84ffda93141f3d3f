package org.lossmeter.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.storage.StorageControl;

class InducedExitsTest {
  private static final String CRASH = "java.lang.OutOfMemoryError";

  private final InducedExits exits = new InducedExits();

  @ParameterizedTest
  @CsvSource({"1, true", "129, false", "130, false", "134, true", "137, false", "143, false"})
  void signalFromAnotherProcessIsNoOwnExit(int exitCode, boolean expected) {
    assertThat(InducedExits.isOwnExit(exitCode)).isEqualTo(expected);
  }

  @Test
  void onlyTheRefusalOfAStepExplainsAFullDisk() {
    assertThat(exits.recordExit(1, true, "IOException: " + StorageControl.FULL_FAULT_MESSAGE))
        .isTrue();
    assertThat(exits.recordExit(2, true, "IOException: No space left on device")).isFalse();
  }

  @Test
  void wipeExplainsOnlyTheFailureOfTheNextStart() {
    exits.recordWipe(2);

    assertThat(exits.recordExit(2, false, CRASH)).isTrue();
    assertThat(exits.recordExit(2, true, CRASH)).isFalse();
    assertThat(exits.recordExit(3, false, CRASH)).isFalse();
  }

  @Test
  void restoreExplainsNoExitOfAnEarlierIncarnationAndNoneAfterItsEnd() {
    exits.beginRestore(2);

    assertThat(exits.recordExit(1, true, CRASH)).isFalse();
    assertThat(exits.recordExit(2, true, CRASH)).isTrue();
    assertThat(exits.endRestore(3)).isFalse();
    assertThat(exits.recordExit(3, true, CRASH)).isFalse();
  }

  @Test
  void crashThatTheRestoreDoesNotRepairIsUnplanned() {
    exits.beginRestore(2);
    exits.recordExit(2, true, CRASH);
    assertThat(exits.endRestore(2)).isTrue();

    exits.beginRestore(3);
    exits.recordExit(3, false, CRASH);
    assertThat(exits.endRestore(3)).isFalse();
  }
}

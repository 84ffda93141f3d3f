package org.lossmeter.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InducedExitsTest {
  private final InducedExits exits = new InducedExits();

  @ParameterizedTest
  @CsvSource({"1, true", "129, false", "130, false", "134, true", "137, false", "143, false"})
  void signalFromAnotherProcessIsNoOwnExit(int exitCode, boolean expected) {
    assertThat(InducedExits.isOwnExit(exitCode)).isEqualTo(expected);
  }

  @Test
  void onlyTheRefusalOfAStepExplainsAFullDisk() {
    assertThat(exits.recordExit(1, true, /* diskRefused= */ true)).isTrue();
    assertThat(exits.recordExit(2, true, /* diskRefused= */ false)).isFalse();
  }

  @Test
  void refusalExplainsOnlyTheSupervisedCrashesThatFollowIt() {
    assertThat(exits.countUnplannedCrashes(1, /* diskRefused= */ false)).isEqualTo(1);
    assertThat(exits.countUnplannedCrashes(3, /* diskRefused= */ true)).isEqualTo(1);
    assertThat(exits.countUnplannedCrashes(3, /* diskRefused= */ false)).isEqualTo(1);
    assertThat(exits.countUnplannedCrashes(4, /* diskRefused= */ false)).isEqualTo(2);
  }

  @Test
  void wipeExplainsOnlyTheFailureOfTheNextStart() {
    exits.recordWipe(2);

    assertThat(exits.recordExit(2, false, false)).isTrue();
    assertThat(exits.recordExit(2, true, false)).isFalse();
    assertThat(exits.recordExit(3, false, false)).isFalse();
  }

  @Test
  void restoreExplainsNoExitOfAnEarlierIncarnationAndNoneAfterItsEnd() {
    exits.beginRestore(2);

    assertThat(exits.recordExit(1, true, false)).isFalse();
    assertThat(exits.recordExit(2, true, false)).isTrue();
    assertThat(exits.endRestore(3)).isFalse();
    assertThat(exits.recordExit(3, true, false)).isFalse();
  }

  @Test
  void crashThatTheRestoreDoesNotRepairIsUnplanned() {
    exits.beginRestore(2);
    exits.recordExit(2, true, false);
    assertThat(exits.endRestore(2)).isTrue();

    exits.beginRestore(3);
    exits.recordExit(3, false, false);
    assertThat(exits.endRestore(3)).isFalse();
  }
}

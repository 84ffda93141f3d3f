package org.lossmeter.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.AttemptPlan;

/** Each process of the attempt has an agent of its own. */
class CollectionStateTest {
  private static final AttemptPlan PLAN = AttemptPollTest.createPlan();
  private static final AttemptInfo INFO = AttemptInfo.of(PLAN);

  @ParameterizedTest
  @CsvSource({
    "ledger-1 ledger-2, '', '', false, true",
    "ledger-1 ledger-2, '', ledger-3, false, false",
    "ledger-1, '', '', false, false",
    "ledger-1, ledger-2, '', false, false",
    "controller, '', '', true, true",
    "controller, '', ledger-1, true, false",
    "controller, '', '', false, false"
  })
  void needsSufficientCopiesAndNoFailureOfAReachableAgent(
      String delivered, String empty, String failed, boolean controllerKnown, boolean expected) {
    CollectionState state =
        new CollectionState(
            controllerKnown ? PLAN.getProcess("controller").agent() : null,
            /* completedEarlier= */ false,
            findAgents(delivered),
            findAgents(empty),
            failed.isEmpty() ? List.of() : List.of(failed + ": EIO"));

    assertThat(state.isComplete(INFO)).isEqualTo(expected);
  }

  @Test
  void attemptThatNoAgentHasIsComplete() {
    assertThat(CollectionState.NONE.addEmptyAgents(PLAN.getAgents()).isComplete(INFO)).isTrue();
  }

  @Test
  void markKeepsTheStateAndAnEmptyMarkShowsNoDelivery(@TempDir Path directory) throws IOException {
    AttemptDirectory files = new AttemptDirectory(directory);
    Endpoint agent = PLAN.getProcess("controller").agent();
    CollectionState state =
        new CollectionState(agent, false, findAgents("ledger-1"), Set.of(), List.of("EIO"));
    assertThat(files.readCollectionState().isComplete(INFO)).isTrue();

    files.markUnobserved(state);
    assertThat(files.readCollectionState()).isEqualTo(state);

    Files.write(directory.resolve("unobserved"), new byte[0]);
    assertThat(files.readCollectionState()).isEqualTo(CollectionState.NONE);
  }

  private static Set<Endpoint> findAgents(String processNames) {
    return Stream.of(processNames.split(" "))
        .filter(name -> !name.isEmpty())
        .map(name -> PLAN.getProcess(name).agent())
        .collect(Collectors.toSet());
  }
}

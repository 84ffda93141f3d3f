package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Event;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;

class ManagerFailureRuleTest {
  @ParameterizedTest
  @CsvSource({
    "NO_PRIMARY, command_failed:2 command_failed:2, HARNESS_FAILED",
    "NO_PRIMARY, command_failed:2 process_exit:1 command_failed:2, HARNESS_FAILED",
    "NO_PRIMARY, command_failed:2 command_failed:3, NO_PRIMARY",
    "NO_PRIMARY, command_failed:2 process_exit:2 command_failed:2, NO_PRIMARY",
    "NO_PRIMARY, command_failed:2 command_failed:2 promotion:3, NO_PRIMARY",
    "MULTIPLE_PRIMARIES, command_failed:2 command_failed:2, MULTIPLE_PRIMARIES"
  })
  void onlyRepeatedFailuresOnALiveNodeAreChargedToTheHarness(
      Reason reason, String history, Reason expectedReason) {
    // Agents deliver events out of order, so the list is reversed.
    List<Event> events = new ArrayList<>();
    for (String entry : history.split(" ", -1)) {
      String[] parts = entry.split(":", -1);
      events.add(
          0,
          new Event("source", parts[0], "database-" + parts[1], Map.of("error", "timeout"))
              .withMillis(events.size()));
    }

    Invalidity attributed =
        ManagerFailureRule.attributeFailure(new Invalidity(reason, "detail"), events);

    assertThat(attributed.reason()).isEqualTo(expectedReason);
    assertThat(attributed.cause()).isNull();
  }
}

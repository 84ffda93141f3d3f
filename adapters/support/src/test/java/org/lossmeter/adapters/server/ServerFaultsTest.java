package org.lossmeter.adapters.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.volume.Volume;

class ServerFaultsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          action: power-cut | WRITE_BACK
          action: disk-stall | WRITE_BACK
          action: disk-error | WRITE_BACK
          action: power-cut, torn_writes: true | WRITE_THROUGH
          action: disk-full | WRITE_THROUGH
          """)
  void volumeSeesEachWriteOnlyIfAStepMayRefuseOrTearIt(String fields, Volume.WriteMode expected) {
    String steps = "fault.steps=[{name: fault, target: primary, " + fields + "}]";

    assertThat(ServerFaults.selectWriteMode(SettingsLoader.load(null, List.of(steps), 2)))
        .isEqualTo(expected);
  }
}

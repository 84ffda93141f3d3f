package org.lossmeter.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lossmeter.settings.SettingsFixtures.assertRefused;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.UsageException;

class CampaignLoaderTest {
  static final String CAMPAIGN =
      """
      seed: 5
      repeats: 2
      max_reruns: 1
      faults: [kill-9, {type: one-way-partition, direction: inbound}]
      settings:
        load: &load {rate: 1_000, duration: 10s}
        harness_faults:
          - {at: fault, steps: [{action: signal, signal: kill, target: worker-1}]}
      profiles:
        safe:
        control:
          expect: loss
          repeats: 1
          faults: {type: planned, steps: {action: switchover}}
          settings: {replication.mode: async, load.writes: 3000}
        calibration:
          repeats: 1
          faults: pause
          settings: {database.calibration_loss: 0.1%, load: {<<: *load, keys: 9}}
      """;

  @Test
  void expandsProfilesFaultsAndRepeats() {
    CampaignSettings campaign = loadCampaign(CAMPAIGN);

    assertThat(campaign.maxReruns()).isEqualTo(1);
    assertThat(campaign.trials())
        .extracting(trial -> trial.profile() + " " + trial.settings().fault().type())
        .containsExactly(
            "safe kill-9",
            "safe kill-9",
            "safe one-way-partition",
            "safe one-way-partition",
            "control planned",
            "calibration pause");
    assertThat(campaign.trials())
        .filteredOn(PlannedTrial::expectLoss)
        .extracting(PlannedTrial::profile)
        .containsExactly("control");
    assertThat(campaign.trials())
        .filteredOn(PlannedTrial::calibration)
        .extracting(PlannedTrial::profile)
        .containsExactly("calibration");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                                      | 0.2  | ''
          correlation: 5%                         | 0.05 | ''
          correlation: 0                          | 0    | ''
          accept_unproven: []                     | 0.2  | ''
          accept_unproven: Kill_9                 | 0.2  | kill-9
          accept_unproven: [planned, switchover]  | 0.2  | planned switchover
          accept_unproven: all                    | 0.2  | kill-9 one-way-partition planned pause
          """)
  void readsWhatAnswersMayAssume(String line, double expectedCorrelation, String expectedFaults) {
    AnswerSettings settings = loadCampaign(CAMPAIGN + line).answerSettings();

    assertThat(settings.correlation()).isEqualTo(expectedCorrelation);
    assertThat(String.join(" ", settings.acceptUnproven())).isEqualTo(expectedFaults);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          correlation: 1.5        | a number from 0 to 1
          correlation: -0.1       | a number
          accept_unproven: kill9  | one of the campaign's faults: kill-9
          """)
  void refusesAnInvalidAssumption(String line, String expected) {
    assertThatThrownBy(() -> loadCampaign(CAMPAIGN + line))
        .isInstanceOf(UsageException.class)
        .hasMessageContainingAll(line.split(":", 2)[0], expected);
  }

  @Test
  void profileSettingsOverrideSharedSettingsForThatProfileOnly() {
    assertThat(loadCampaign(CAMPAIGN).trials())
        .extracting(trial -> trial.settings().load().computeDuration().toSeconds())
        .containsExactly(10L, 10L, 10L, 10L, 3L, 10L);
  }

  @Test
  void dottedNamesEqualNestedOnes() {
    String dotted =
        """
        faults.type: kill-9
        settings.load.rate: 500
        settings: {load.clients: 8}
        profiles.v8.4.settings.replication.mode: async
        profiles: {v8.4.repeats: 2, old.settings: {repeats: 3}}
        """;
    String nested =
        """
        faults: {type: kill-9}
        settings: {load: {rate: 500, clients: 8}}
        profiles:
          v8.4: {repeats: 2, settings: {replication: {mode: async}}}
          old.settings: {repeats: 3}
        """;

    assertThat(loadCampaign(dotted).trials()).hasSize(5).isEqualTo(loadCampaign(nested).trials());
    assertThatThrownBy(() -> loadCampaign(nested + "settings.load.rate: 5"))
        .hasMessageContaining("line 6: settings.load.rate is set twice");
  }

  @Test
  void plansTheSameTrialsOnEveryLoad() {
    assertThat(loadCampaign("repeats: 3").trials())
        .hasSize(36)
        .isEqualTo(loadCampaign("repeats: 3").trials());
  }

  @Test
  void consecutiveCampaignSeedsShareNoTrialSeed() {
    assertThat(
            Stream.of(1, 2)
                .flatMap(seed -> loadCampaign("repeats: 25\nseed: " + seed).trials().stream())
                .map(trial -> trial.settings().seed()))
        .hasSize(600)
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      repeat: 2                               | nearest valid name is repeats
      repeats: 10_000                         | limit of 100000 trials
      {}                                      | sets nothing
      profiles: {a: {expect: zero_loss, settings: {database.calibration_loss: 1%}}} | cannot expect zero_loss
      faults: []                              | plans no trial
      settings: {seed: 1}                     | has its own seed
      profiles: {a: {expect: maybe}}          | loss or zero_loss
      profiles: {a: {}, a: {}}                | is set twice
      profiles: {a: {replication.mode: async}} | move it under settings
      load: {rate: 5}                         | move it under settings
      """)
  void refusesInvalidCampaign(String text, String expectedCause) {
    assertRefused(() -> loadCampaign(text), "campaign.yaml", expectedCause);
  }

  @Test
  void refusesFileOfComments() {
    assertRefused(() -> loadCampaign("# faults: [pause]\n"), "campaign.yaml", "sets nothing");
  }

  @Test
  void appliesTopLevelPlacementToEveryTrial() {
    assertThat(loadCampaign("placement: spread").trials())
        .extracting(trial -> trial.settings().placement())
        .containsOnly(PlacementMode.SPREAD);
  }

  private static CampaignSettings loadCampaign(String text) {
    return CampaignLoader.loadText("campaign.yaml", text, 8);
  }

  @Test
  void faultSettingsOfAProfileOverrideTheSharedFaults() {
    CampaignSettings campaign =
        CampaignLoader.loadText(
            "campaign.yaml",
            """
        faults: [{type: kill-9, count: 3}]
        settings: {fault.count: 2}
        profiles:
          shared:
          own-setting: {settings: {fault.count: 4}}
          own-fault: {settings: {fault.count: 4}, faults: [{type: pause, count: 5}]}
        """,
            2);

    assertThat(campaign.trials())
        .extracting(trial -> trial.settings().fault().count())
        .containsExactly(3, 4, 5);
  }

  @Test
  void refusesProfileWithoutFaults() {
    assertThatThrownBy(
            () ->
                CampaignLoader.loadText(
                    "campaign.yaml",
                    "{faults: [pause], profiles: {safe: {}, control: {expect: loss, faults: []}}}",
                    2))
        .hasMessageContainingAll("control", "its faults are empty");
  }
}

package org.lossmeter.coordinator.reproduction;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.settings.CampaignLoader;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.ReplicationResolver;
import org.lossmeter.settings.RoundDraw;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.StepList;
import org.lossmeter.settings.TrialSettings;

class ReproductionRequestTest {
  @Test
  void fixMayReplaceTheApplicationButNotReduceItsLoad() {
    LoadSettings load =
        CampaignLoader.loadText("test", "{faults: [pause]}", 2)
            .trials()
            .get(0)
            .settings()
            .load()
            .withApplication("shop")
            .withApplicationClients(8)
            .withApplicationRate(100);

    assertThatCode(() -> ReproductionRequest.requireSameLoad(load, load.withApplication("fixed")))
        .doesNotThrowAnyException();
    for (LoadSettings reduced :
        List.of(load.withApplicationRate(1), load.withApplicationClients(1), load.withClients(1))) {
      assertThatThrownBy(() -> ReproductionRequest.requireSameLoad(load, reduced))
          .hasMessageContaining("under the same load");
    }
  }

  /** A report prints load.rate=auto with every fix of a trial that measured its rate. */
  @ParameterizedTest
  @CsvSource({
    "true, load.rate=900, load.rate=auto, true",
    "true, load.rate=900 load.max_rate=5000, load.rate=auto, true",
    "true, load.rate=900, load.rate=899, false",
    "true, load.rate=900, load.rate=1 load.auto_rate=true, false",
    "true, load.rate=900, load.rate=auto load.clients=1, false",
    "false, load.rate=900, load.rate=auto, false"
  })
  void fixMayOnlyMeasureAMeasuredRateAgain(
      boolean rateMeasured, String recorded, String fix, boolean expectedAccepted) {
    List<String> recordedOverrides = List.of(recorded.split(" ", -1));
    TrialSettings settings = SettingsLoader.load(null, recordedOverrides, 2);
    TrialTemplate template = TrialTemplate.of(settings, recordedOverrides);
    LosingRound source =
        new LosingRound(
            "a",
            1,
            false,
            rateMeasured,
            template,
            StepList.of(RoundDraw.drawRound(settings, 1).steps()));
    List<String> overrides = List.of(fix.split(" ", -1));
    ReproductionRequest request =
        new ReproductionRequest(Path.of("trial"), null, overrides, List.of());

    ThrowingCallable check =
        () ->
            request.requireStatedLoad(
                source, new SettingsVariant(template, overrides, 2, ReplicationResolver.NONE));

    if (expectedAccepted) {
      assertThatCode(check).doesNotThrowAnyException();
    } else {
      assertThatThrownBy(check).hasMessageContaining("under the same load");
    }
  }
}

package org.lossmeter.coordinator.reproduction;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.LoadSettings;

/**
 * What to reproduce, and the fix to test.
 *
 * @param directory a trial, a campaign or an earlier reproduction
 * @param roundNumber null for the round with the largest loss
 * @param overrides {@code KEY=VALUE} arguments
 * @param unsetNames the settings that return to their defaults
 */
public record ReproductionRequest(
    Path directory,
    @Nullable Integer roundNumber,
    List<String> overrides,
    List<String> unsetNames) {
  private static final String AUTO_RATE = "load.rate=auto";

  public ReproductionRequest {
    Stream.concat(overrides.stream(), unsetNames.stream())
        .filter(argument -> argument.matches("(?s)\\s*(seed|fault|harness_faults)\\b.*"))
        .findFirst()
        .ifPresent(
            argument -> {
              throw new UsageException(
                  "a fix cannot change "
                      + argument.split("=", 2)[0]
                      + ", because it is tested against the same fault, with new seeds");
            });
  }

  /**
   * Refuses {@code changed} unless it has the load that was stated for {@code source}. A measured
   * rate may be measured again, because safer settings may not sustain it.
   */
  void requireStatedLoad(LosingRound source, SettingsVariant changed) {
    SettingsVariant stated =
        new SettingsVariant(
            source.template(),
            source.rateMeasured() && overrides.contains(AUTO_RATE) ? List.of(AUTO_RATE) : List.of(),
            changed.sizingCores(),
            changed.resolver());
    requireSameLoad(
        stated.resolveSettings(source.steps()).load(),
        changed.resolveSettings(source.steps()).load());
  }

  /**
   * Refuses a fix that changes a rate or removes a writer, because fewer writes can hide a loss.
   */
  static void requireSameLoad(LoadSettings unchanged, LoadSettings changed) {
    if (changed.autoRate() != unchanged.autoRate()
        || changed.rate() != unchanged.rate()
        || changed.maxRate() != unchanged.maxRate()
        || changed.applicationRate() != unchanged.applicationRate()
        || changed.countClientSlots() < unchanged.countClientSlots()
        || changed.applicationClients() < unchanged.applicationClients()
        || !changed.stages().equals(unchanged.stages())) {
      throw new UsageException(
          "a fix cannot change load.rate, load.max_rate, load.stages or load.application_rate, or remove clients, because it is tested under the same load");
    }
  }

  boolean hasFix() {
    return !overrides.isEmpty() || !unsetNames.isEmpty();
  }
}

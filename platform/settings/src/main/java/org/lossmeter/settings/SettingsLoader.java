package org.lossmeter.settings;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.lossmeter.settings.reader.OverrideFormatter;
import org.lossmeter.settings.reader.SettingsLayer;
import org.lossmeter.settings.reader.TrialReader;
import org.lossmeter.settings.yaml.YamlFile;

/**
 * Resolves a trial's settings from defaults, a file and {@code --set} arguments. Bad input causes a
 * {@link UsageException}.
 */
public final class SettingsLoader {
  private SettingsLoader() {}

  /**
   * Returns the resolved settings, with a random seed unless one is given.
   *
   * @param overrides {@code KEY=VALUE} arguments; the last one for a key takes precedence
   * @param cores the core count that the default load is sized for
   */
  public static TrialSettings load(
      @Nullable Path file, List<String> overrides, int cores, ReplicationResolver resolver) {
    SettingsLayer base =
        file == null ? SettingsLayer.EMPTY : SettingsLayer.of("", YamlFile.readFile(file));
    return resolveLayer(base, overrides, cores, resolver);
  }

  /** Like {@link #load}, for the {@code text} of a file that error messages call {@code source}. */
  public static TrialSettings loadText(
      String source, String text, List<String> overrides, int cores, ReplicationResolver resolver) {
    return resolveLayer(
        SettingsLayer.of("", YamlFile.parseText("", source, text)), overrides, cores, resolver);
  }

  private static TrialSettings resolveLayer(
      SettingsLayer base, List<String> overrides, int cores, ReplicationResolver resolver) {
    return TrialReader.readSettings(
        base.applyLayer(SettingsLayer.parseOverrides(overrides)),
        cores,
        ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE),
        resolver);
  }

  /** Returns the resolved settings, with {@code replication.*} as stated. */
  public static TrialSettings load(@Nullable Path file, List<String> overrides, int cores) {
    return load(file, overrides, cores, ReplicationResolver.NONE);
  }

  /** Returns the {@code KEY=VALUE} overrides that resolve to {@code settings} on any machine. */
  public static List<String> formatOverrides(TrialSettings settings) {
    return OverrideFormatter.formatOverrides(settings);
  }
}

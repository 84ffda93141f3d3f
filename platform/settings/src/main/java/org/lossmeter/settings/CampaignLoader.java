package org.lossmeter.settings;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.reader.FaultReader;
import org.lossmeter.settings.reader.SettingsLayer;
import org.lossmeter.settings.reader.TrialReader;
import org.lossmeter.settings.yaml.DottedNames;
import org.lossmeter.settings.yaml.Section;
import org.lossmeter.settings.yaml.Value;
import org.lossmeter.settings.yaml.YamlFile;
import org.yaml.snakeyaml.nodes.Tag;

/**
 * Expands a campaign file into profiles x faults x repeats. The same file and seed always give the
 * same trials.
 */
public final class CampaignLoader {
  public static final int MAX_TRIALS = 100_000;
  private static final int MAX_FAULTS = 1_000;
  private static final String PROFILE_FIELD = "(?:settings|faults|repeats|expect)(?:\\..+)?";
  private static final Pattern DOTTED_PROFILE = Pattern.compile("(.+?)\\.(" + PROFILE_FIELD + ")");
  private static final Pattern DOTTED_SECTION =
      Pattern.compile("(settings|faults|profiles)\\.(.+)");

  private final List<PlannedTrial> trials = new ArrayList<>();
  private final Section campaign;
  private final SettingsLayer sharedSettings;
  private final List<SettingsLayer> sharedFaults;
  private final int sharedRepeats;

  private final int cores;
  private final ReplicationResolver resolver;

  private CampaignLoader(Section campaign, int cores, ReplicationResolver resolver) {
    this.resolver = resolver;
    this.campaign = campaign;
    this.sharedSettings =
        campaign
            .findValue("placement")
            .map(value -> SettingsLayer.of("placement", value))
            .orElse(SettingsLayer.EMPTY)
            .applyLayer(readSettings(campaign));
    this.sharedFaults =
        readFaults(
            campaign.findValue("faults").orElse(YamlFile.parseText("faults", "defaults", "all")));
    this.sharedRepeats = campaign.getInt("repeats", 1, 1, MAX_TRIALS);
    this.cores = cores;
  }

  public static CampaignSettings load(Path file, int cores, ReplicationResolver resolver) {
    return loadDocument(YamlFile.readFile(file), cores, resolver);
  }

  /** Leaves {@code replication.*} as stated. */
  public static CampaignSettings load(Path file, int cores) {
    return load(file, cores, ReplicationResolver.NONE);
  }

  /** {@code source} names the text in error messages. */
  public static CampaignSettings loadText(String source, String text, int cores) {
    return loadDocument(YamlFile.parseText("", source, text), cores, ReplicationResolver.NONE);
  }

  private static CampaignSettings loadDocument(
      Value document, int cores, ReplicationResolver resolver) {
    if (document.asMap().isEmpty()) {
      throw new UsageException(
          document.source() + " sets nothing; for the default campaign, write faults: all");
    }
    return new CampaignLoader(readSection(document), cores, resolver).expandCampaign(document);
  }

  private CampaignSettings expandCampaign(Value document) {
    Optional<Long> seed =
        campaign.findValue("seed").map(value -> value.asLong(Long.MIN_VALUE, Long.MAX_VALUE));
    int maxReruns = campaign.getInt("max_reruns", 2, 0, 10);
    double correlation =
        campaign.getDecimal("correlation", AnswerSettings.DEFAULT.correlation(), 1);
    List<Value> unproven = campaign.getList("accept_unproven", MAX_FAULTS, Function.identity());
    Value profiles =
        campaign
            .findValue("profiles")
            .orElse(YamlFile.parseText("profiles", document.source(), "default:"));
    campaign.refuseUnknownNames();
    DottedNames.nestEntries(profiles, DOTTED_PROFILE, CampaignLoader::isProfile)
        .forEach(this::addProfile);
    if (trials.isEmpty()) {
      throw document.createError("plans no trial, because its profiles or faults are empty");
    }
    CampaignSettings unseeded =
        new CampaignSettings(
            List.copyOf(trials),
            maxReruns,
            new AnswerSettings(correlation, resolveFaultTypes(unproven)),
            null);
    return seed.map(unseeded::withSeed).orElse(unseeded);
  }

  /** A name is a preset, the type of a planned fault, or {@code all} for every planned fault. */
  private List<String> resolveFaultTypes(List<Value> names) {
    List<String> planned =
        trials.stream().map(trial -> trial.settings().fault().type()).distinct().toList();
    List<String> types = new ArrayList<>();
    for (Value name : names) {
      if (name.isWord("all")) {
        types.addAll(planned);
      } else if (name.isWord("extended")) {
        types.addAll(FaultReader.EXTENDED_PRESETS);
      } else if (planned.contains(name.asLabel()) || FaultReader.isPreset(name.asLabel())) {
        types.add(name.asLabel());
      } else {
        throw name.createMismatch(
            "all, or one of the campaign's faults: " + String.join(", ", planned));
      }
    }
    return types.stream().distinct().toList();
  }

  private void addProfile(String name, Value value) {
    Section profile = readSection(value);
    SettingsLayer ownSettings = readSettings(profile);
    // Both of a profile's layers override both shared ones.
    List<SettingsLayer> faults =
        profile
            .findValue("faults")
            .map(CampaignLoader::readFaults)
            .map(
                ownFaults ->
                    ownFaults.stream().map(sharedSettings.applyLayer(ownSettings)::applyLayer))
            .orElseGet(
                () ->
                    sharedFaults.stream()
                        .map(fault -> sharedSettings.applyLayer(fault).applyLayer(ownSettings)))
            .toList();
    int repeats = profile.getInt("repeats", sharedRepeats, 1, MAX_TRIALS);
    Optional<Value> expectation =
        profile.findValue("expect").filter(expect -> !expect.isWord("zero-loss"));
    if (expectation.isPresent() && !expectation.get().isWord("loss")) {
      throw expectation.get().createMismatch("loss or zero_loss");
    }
    profile.refuseUnknownNames();
    if (faults.isEmpty()) {
      throw value.createError("plans no trial, because its faults are empty");
    }
    if (trials.size() + (long) faults.size() * repeats > MAX_TRIALS) {
      throw value.createError("takes the campaign past the limit of " + MAX_TRIALS + " trials");
    }
    for (SettingsLayer settings : faults) {
      TrialSettings resolved = TrialReader.readSettings(settings, cores, 0, resolver);
      if (resolved.database().calibrationLoss() > 0
          && expectation.isEmpty()
          && profile.findValue("expect").isPresent()
          && sharedSettings.findValue("database.calibration_loss").isEmpty()) {
        throw value.createError(
            "cannot expect zero_loss, because database.calibration_loss drops writes");
      }
      for (int repeat = 0; repeat < repeats; repeat++) {
        trials.add(new PlannedTrial(name, resolved, expectation.isPresent()));
      }
    }
  }

  /** A profile's name may itself look dotted, such as {@code old.settings}. */
  private static boolean isProfile(Value value) {
    return value.node().getTag().equals(Tag.NULL)
        || (value.isMapping()
            && value.asMap().keySet().stream().allMatch(name -> name.matches(PROFILE_FIELD)));
  }

  private static Section readSection(Value mapping) {
    Map<String, Value> entries = DottedNames.nestEntries(mapping, DOTTED_SECTION, value -> false);
    entries.forEach(
        (name, value) -> {
          if (SettingsLayer.startsWithGroup(name) && !name.equals("fault")) {
            throw value.createError("is a trial setting; move it under settings");
          }
        });
    return new Section(entries);
  }

  private static SettingsLayer readSettings(Section parent) {
    SettingsLayer settings =
        parent
            .findValue("settings")
            .map(value -> SettingsLayer.of("", value))
            .orElse(SettingsLayer.EMPTY);
    for (String name : List.of("seed", "fault.type", "fault.steps")) {
      settings
          .findValue(name)
          .ifPresent(
              value -> {
                throw value.createError(
                    "cannot be set here; a campaign has its own seed and faults");
              });
    }
    return settings;
  }

  /**
   * An entry is a preset's name, {@code all}, {@code extended}, or a mapping of {@code fault.*}
   * settings.
   */
  private static List<SettingsLayer> readFaults(Value faults) {
    return faults.asList(MAX_FAULTS, Function.identity()).stream()
        .flatMap(
            fault -> {
              if (fault.isWord("all") || fault.isWord("extended")) {
                List<String> group =
                    fault.isWord("all") ? FaultReader.PRESETS : FaultReader.EXTENDED_PRESETS;
                return readFaults(YamlFile.parseText("faults", "presets", group.toString()))
                    .stream();
              }
              return Stream.of(SettingsLayer.of(fault.isMapping() ? "fault" : "fault.type", fault));
            })
        .toList();
  }
}

package org.lossmeter.adapters.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TargetBinding;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.WipeMode;
import org.lossmeter.settings.action.DiskActions;
import org.lossmeter.settings.action.ProcessActions;
import org.lossmeter.volume.Volume;
import org.lossmeter.volume.VolumeProbe;

/** Decides which faults a {@link ServerLauncher} can apply to a database server. */
public final class ServerFaults {
  private static final Set<Action> VOLUME_ACTIONS =
      Set.of(
          Action.POWER_CUT,
          Action.DISK_STALL,
          Action.DISK_DELAY,
          Action.DISK_FULL,
          Action.DISK_ERROR);

  private static final Pattern TMPFS_PATH = Pattern.compile("/(dev/shm|(var/)?run)(/.*)?");

  private ServerFaults() {}

  /** Returns the steps of the fault and of all harness faults. */
  public static List<FaultStep> listSteps(TrialSettings settings) {
    return Stream.concat(
            settings.fault().steps().stream(),
            settings.harnessFaults().stream().flatMap(fault -> fault.steps().stream()))
        .toList();
  }

  /** Returns the actions that the fault and the harness faults aim at database nodes. */
  public static Set<Action> listDatabaseActions(TrialSettings settings) {
    return listActions(settings, Role.DATABASE);
  }

  private static Set<Action> listActions(TrialSettings settings, Role role) {
    TargetBinding binding = new TargetBinding(settings, Role.DATABASE.formatName(1));
    return listSteps(settings).stream()
        .filter(
            step ->
                binding.resolveTargets(step).stream()
                    .anyMatch(target -> binding.getRole(target) == role))
        .map(FaultStep::action)
        .collect(Collectors.toCollection(() -> EnumSet.noneOf(Action.class)));
  }

  /** Throws a {@link UsageException} that names a step that no server supports. */
  public static void validateFaults(TrialSettings settings) {
    String refusal = " is not supported for database.type " + settings.database().type();
    if (settings.fault().steps().stream()
        .anyMatch(
            step ->
                step.parameters() instanceof DiskActions.Wipe wipe
                    && wipe.wipe() == WipeMode.CORRUPT)) {
      throw new UsageException("wipe: corrupt" + refusal);
    }
    Set<Action> toolActions =
        settings.failover().hasBuiltinManager()
            ? Set.of()
            : listActions(settings, Role.FAILOVER_MANAGER);
    for (Action action : toolActions) {
      if (action != Action.POWER_CUT && VOLUME_ACTIONS.contains(action)) {
        throw new UsageException(
            "the action %s on a process of failover.manager %s is not supported; use signal or power-cut"
                .formatted(action.getLabel(), settings.failover().manager()));
      }
    }
  }

  /** Returns an input that names {@code setting} if its {@code path} is on a tmpfs. */
  public static Optional<MissingInput> findTmpfsInput(String setting, String path) {
    return isTmpfsPath(path) ? Optional.of(MissingInput.createForTmpfs(setting)) : Optional.empty();
  }

  /**
   * Returns whether {@code path}, which may be another machine's, is below a standard tmpfs, or
   * leads to one on this machine.
   */
  public static boolean isTmpfsPath(String path) {
    if (TMPFS_PATH.matcher(path).matches()) {
      return true;
    }
    try {
      // The name of a log is only a prefix of its files.
      Path file = Path.of(path);
      Path existing = Files.exists(file) ? file : file.resolveSibling("");
      return file.isAbsolute() && TMPFS_PATH.matcher(existing.toRealPath().toString()).matches();
    } catch (IOException | InvalidPathException e) {
      // The path is not on this machine.
      return false;
    }
  }

  /** Throws a {@link UsageException} unless each node of the trial has a network namespace. */
  public static void requireNamespaces(TrialSettings settings) {
    if (!settings.conditions().usesNamespaces()) {
      throw new UsageException(
          "failover.manager: %s needs conditions.network: namespace, because its processes find their peers themselves"
              .formatted(settings.failover().manager()));
    }
  }

  /** Throws a {@link UsageException} if a fault needs a FUSE volume that does not work here. */
  public static void checkMachine(TrialSettings settings) {
    List<Action> actions = listVolumeActions(settings);
    if (actions.isEmpty()) {
      return;
    }
    try {
      VolumeProbe.checkMachine(
          actions.contains(Action.DISK_STALL) || actions.contains(Action.DISK_DELAY));
    } catch (IOException e) {
      throw new UsageException(
          "%s for database.type %s needs %s"
              .formatted(
                  actions.stream().map(Action::getLabel).collect(Collectors.joining(" and ")),
                  settings.database().type(),
                  e.getMessage()),
          e);
    }
  }

  /** Returns whether the trial keeps its database servers' files on FUSE volumes. */
  public static boolean needsVolume(TrialSettings settings) {
    return !listVolumeActions(settings).isEmpty();
  }

  /** Only a write that reaches the volume within its call can fail with ENOSPC or be torn. */
  static Volume.WriteMode selectWriteMode(TrialSettings settings) {
    return listSteps(settings).stream()
            .map(FaultStep::parameters)
            .anyMatch(
                action ->
                    action instanceof DiskActions.Full
                        || (action instanceof ProcessActions.PowerCut cut && cut.tornWrites()))
        ? Volume.WriteMode.WRITE_THROUGH
        : Volume.WriteMode.WRITE_BACK;
  }

  private static List<Action> listVolumeActions(TrialSettings settings) {
    return listDatabaseActions(settings).stream().filter(VOLUME_ACTIONS::contains).toList();
  }
}

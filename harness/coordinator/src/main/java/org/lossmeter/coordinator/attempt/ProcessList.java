package org.lossmeter.coordinator.attempt;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.settings.Role;

/**
 * The content of {@code processes.json}.
 *
 * @param awaitedExternalStep the fault step that an operator must apply and confirm now
 */
record ProcessList(String phase, @Nullable String awaitedExternalStep, List<Entry> processes) {
  static final String FILE_NAME = "processes.json";

  record Entry(
      Role role,
      String name,
      long pid,
      Endpoint address,
      String dataDirectory,
      Endpoint agent,
      int incarnation,
      boolean running) {
    static Entry of(Endpoint agent, ProcessStatus process) {
      return new Entry(
          process.role(),
          process.name(),
          process.pid(),
          process.address(),
          process.dataDirectory(),
          agent,
          process.incarnation(),
          process.running());
    }
  }

  /** Omits processes without a PID, so that no script passes 0 or -1 to kill(1). */
  static ProcessList of(
      String phase, @Nullable String awaitedExternalStep, Map<Endpoint, AttemptStatus> statuses) {
    return new ProcessList(
        phase,
        awaitedExternalStep,
        statuses.entrySet().stream()
            .flatMap(
                entry ->
                    entry.getValue().processes().stream()
                        .map(process -> Entry.of(entry.getKey(), process)))
            .filter(entry -> entry.pid() > 0)
            .sorted(Comparator.comparing(Entry::role).thenComparing(Entry::name))
            .toList());
  }
}

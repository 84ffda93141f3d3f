package org.lossmeter.adapters;

import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.common.UsageException;

/**
 * A server setting that contradicts one of the trial's, which the result would name.
 *
 * @param requirement what the trial's settings must be for such a server
 */
public record SettingConflict(String name, String value, String requirement) {
  /** Returns the refusal of a running server. */
  public PermanentSetupException toSetupException(String node) {
    return new PermanentSetupException(
        "%s has %s=%s, so %s".formatted(node, name, value, requirement));
  }

  /** Returns the refusal of {@code database.settings}. */
  public UsageException toUsageException() {
    return new UsageException(
        "database.settings.%s is %s, so %s".formatted(name, value, requirement));
  }
}

package org.lossmeter.adapter;

import java.io.IOException;
import java.util.List;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.ToolDefinition;
import org.lossmeter.settings.TrialSettings;

/** A capability of a {@link FailoverTool} whose programs the local configuration defines. */
public interface LocalTool {
  /**
   * Describes the entry that {@code failover.tool} names.
   *
   * @throws org.lossmeter.common.UsageException if the entry or one of its files is missing
   */
  ToolDefinition inspectDefinition(TrialSettings settings, LocalConfiguration machine)
      throws IOException;

  /**
   * Sets up the tool for one process under test, and returns once its daemon runs. The agent calls
   * it when the first node is the primary of all others. Idempotent.
   */
  void setUpProcess(ProcessConfiguration process, NodeLauncher launcher) throws IOException;

  /** Returns the passwords that the tool's programs get, which the agent masks in their logs. */
  default List<String> listPasswords(AttemptPlan plan) {
    return List.of();
  }
}

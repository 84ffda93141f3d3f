package org.lossmeter.adapters.mysql;

import java.io.IOException;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.TrialSettings;

/** The adapter for {@code database.type: mariadb}. */
public final class MariadbAdapter extends MysqlFamilyAdapter {
  public MariadbAdapter() {
    super(new MariadbFlavor());
  }

  @Override
  public void validate(TrialSettings settings) {
    super.validate(settings);
    validateWaitCount(settings);
  }

  /** The inspection precedes {@link #validate}, and would refuse an option that no user set. */
  @Override
  public ConfigurationInspection inspectConfiguration(
      TrialSettings settings, LocalConfiguration localConfiguration) throws IOException {
    validateWaitCount(settings);
    return super.inspectConfiguration(settings, localConfiguration);
  }

  private void validateWaitCount(TrialSettings settings) {
    ReplicationSettings requested = settings.replication().resolveRequested();
    if (requested.mode() == ReplicationMode.SYNC || requested.waitCount() != null) {
      throw createRefusal(
          requested.waitCount() == null ? "replication.mode sync" : "replication.wait_count",
          "a commit waits for at most one replica");
    }
  }
}

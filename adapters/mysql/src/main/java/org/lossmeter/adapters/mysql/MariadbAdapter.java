package org.lossmeter.adapters.mysql;

import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.TrialSettings;

/** The adapter for {@code database.type: mariadb}. */
public final class MariadbAdapter extends MysqlFamilyAdapter {
  public MariadbAdapter() {
    super(new MariadbFlavor());
  }

  @Override
  public void validate(TrialSettings settings) {
    super.validate(settings);
    if (settings.replication().mode() == ReplicationMode.SYNC) {
      throw createRefusal("replication.mode sync", "a commit waits for at most one replica");
    }
  }
}

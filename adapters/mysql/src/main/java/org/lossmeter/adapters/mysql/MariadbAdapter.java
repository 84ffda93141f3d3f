package org.lossmeter.adapters.mysql;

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
    ReplicationSettings requested = settings.replication().resolveRequested();
    if (requested.mode() == ReplicationMode.SYNC || requested.waitCount() != null) {
      throw createRefusal(
          requested.waitCount() == null ? "replication.mode sync" : "replication.wait_count",
          "a commit waits for at most one replica");
    }
  }
}

package org.lossmeter.adapters.mysql;

import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.TrialSettings;

/** The adapter for {@code database.type: mysql}. */
public final class MysqlAdapter extends MysqlFamilyAdapter {
  public MysqlAdapter() {
    super(new MysqlFlavor());
  }

  @Override
  public void validate(TrialSettings settings) {
    super.validate(settings);
    if (settings.database().cluster() != null
        && settings.replication().mode() == ReplicationMode.SYNC) {
      throw createRefusal("replication.mode sync with database.cluster", "use semi-sync");
    }
  }
}

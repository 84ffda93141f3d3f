package org.lossmeter.adapters.mysql;

/** The replication products whose members have no source, and which lossmeter therefore refuses. */
enum ClusterPlugin {
  GALERA("Galera", "wsrep_on"),
  GROUP_REPLICATION("Group Replication", "group_replication_group_name");

  private final String product;
  private final String variableName;

  ClusterPlugin(String product, String variableName) {
    this.product = product;
    this.variableName = variableName;
  }

  /** Returns whether {@code value} of a plug-in's variable activates it. */
  static boolean isSelectedBy(String value) {
    return !value.matches("(?i)0|off|false|");
  }

  String getVariableName() {
    return variableName;
  }

  String formatRefusal(String origin) {
    return "%s: %s selects %s, but lossmeter measures only asynchronous and semi-synchronous replication"
        .formatted(origin, variableName, product);
  }
}

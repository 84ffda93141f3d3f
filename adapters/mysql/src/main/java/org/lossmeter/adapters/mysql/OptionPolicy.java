package org.lossmeter.adapters.mysql;

import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.lossmeter.adapters.configuration.ConfigurationFormat;

/** Decides which options a started server may get. Names are lower case, with underscores. */
final class OptionPolicy extends ConfigurationFormat {
  static final OptionPolicy INSTANCE = new OptionPolicy();

  private static final Pattern RESERVED_NAME =
      Pattern.compile(
          ServerOption.PREFIXES
              + "("
              + "(.*_)?(port|socket|host|address|user|url|file|filename|read_only|directory|directories)|.*(dirs?|path)|.*encrypt.*"
              + "|(plugin|early_plugin|init(?!_rpl_role$)|ssl|tls|admin_|mysqlx|keyring|file_key|aws_|hashicorp|wsrep|group_replication|ndb|feedback"
              + "|federated|audit|server_audit|validate_|report_|debug|version|proxy_protocol|log_error_services).*|(no|print)_defaults|defaults_.*"
              + "|log_(error|bin|bin_index|basename|tc|isam|ddl_recovery|raw)|relay_log(_index)?|general_log|server_id|gtid_domain_id"
              + "|secure_file_priv|bootstrap|chroot|daemonize|help|grant_tables|networking|name_resolve|offline_mode|(replica|slave)_start"
              + "|"
              + IsolatedOptions.PATHS
              + "|"
              + ReplicationFilters.NAMES
              + ")");

  private static final Map<String, String> ALIASES =
      Map.of(
          "replica_parallel_threads", "replica_parallel_workers",
          "tx_isolation", "transaction_isolation",
          "table_cache", "table_open_cache",
          "tmp_memory_table_size", "tmp_table_size",
          "log_slow_query", "slow_query_log",
          "log_slow_query_time", "long_query_time",
          "log_slow_min_examined_row_limit", "min_examined_row_limit");

  private OptionPolicy() {}

  /** Returns one key for all names of a variable. The prefix maximum_ sets a separate limit. */
  String resolveAlias(String name) {
    String stem =
        ServerVariables.normalizeName(name)
            .replaceFirst("^((loose|skip|enable|disable|autoset)_)+", "");
    return ALIASES.getOrDefault(stem, stem);
  }

  /**
   * Returns whether an entry of {@code database.settings} only supplies what semi-sync needs: its
   * plug-ins, or the binary log under the name that every trial gives it.
   */
  static boolean isPrerequisite(String name, String value) {
    return SemiSyncPlugins.isLoadSetting(name, value)
        || (name.equals("log_bin") && value.equals(ServerOptions.BINARY_LOG_NAME));
  }

  @Override
  public String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replace('-', '_');
  }

  @Override
  public Optional<String> findProblem(String name, String value) {
    return isPrerequisite(name, value) ? Optional.empty() : super.findProblem(name, value);
  }

  @Override
  protected boolean isReserved(String name) {
    return RESERVED_NAME.matcher(name).matches();
  }

  @Override
  protected String getValuePunctuation() {
    return ".,:=+/-";
  }
}

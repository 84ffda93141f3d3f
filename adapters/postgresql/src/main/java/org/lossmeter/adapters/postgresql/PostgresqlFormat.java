package org.lossmeter.adapters.postgresql;

import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.lossmeter.adapters.configuration.ConfigurationFormat;
import org.lossmeter.common.UsageException;

/**
 * The server parameters that could reach outside a trial, or that set a node's identity or role.
 */
final class PostgresqlFormat extends ConfigurationFormat {
  static final PostgresqlFormat INSTANCE = new PostgresqlFormat();

  private static final Pattern RESERVED_NAME =
      Pattern.compile(
          "port|listen_addresses|cluster_name|role"
              + "|logging_collector|log_destination|jit_provider|lo_compat_privileges|sync_replication_slots"
              + "|.*_(file|filename|dir|directory|directories|path|command|library|libraries|tablespaces?|read_only|standby_slots)"
              + "|(include|lc_|ssl|unix_socket|bonjour|syslog|krb_|gss_|primary_|recovery_target(?!_timeline)|allow_).*");

  /** The only parameters that a trial may drop from a user's file. A dot marks an extension's. */
  private static final Pattern ISOLATED_NAME =
      Pattern.compile(
          "port|listen_addresses|cluster_name|primary_(conninfo|slot_name)|role|(default_)?transaction_read_only"
              + "|recovery_target(_action|_inclusive|_lsn|_name|_time|_xid)?|sync_replication_slots|synchronized_standby_slots"
              + "|data_directory|(config|hba|ident|external_pid|promote_trigger)_file|(default_|temp_)tablespaces?|search_path"
              + "|logging_collector|log_(destination|directory|filename)|(archive|archive_cleanup|recovery_end|restore)_command"
              + "|archive_library|((local|session|shared)_preload|oauth_validator|output_plugin)_libraries|jit_provider"
              + "|(dynamic_library|extension_control)_path|allow_(alter_system|in_place_tablespaces|system_table_mods)"
              + "|authentication_timeout|password_encryption|md5_password_warnings|lo_compat_privileges"
              + "|(ssl|unix_socket_|bonjour|syslog_|krb_|gss_|lc_).*|.*\\..*");

  /** Labels that affect no commit. They are dropped if the value may hold a path or a secret. */
  private static final Pattern LABEL_NAME =
      Pattern.compile("application_name|event_source|log_line_prefix|(log_)?timezone");

  private static final Map<String, String> ALIASES =
      Map.of("sort_mem", "work_mem", "vacuum_mem", "maintenance_work_mem");

  private PostgresqlFormat() {}

  /**
   * Returns the current name, in lower case, of the parameter that the server accepts as {@code
   * name}.
   */
  String resolveAlias(String name) {
    String lowerCase = name.toLowerCase(Locale.ROOT);
    return ALIASES.getOrDefault(lowerCase, lowerCase);
  }

  /** Returns whether the parameter is known to set only an identity or an outside resource. */
  boolean isIsolated(String name, String value) {
    return ISOLATED_NAME.matcher(name).matches()
        || (LABEL_NAME.matcher(name).matches() && isOverridden(name, value));
  }

  /** Throws if {@code parameter} can be neither dropped nor passed to a server. */
  void checkIsolation(Parameter parameter) {
    String name = parameter.name();
    if (!isIsolated(name, parameter.value())
        && !name.equals(ServerParameters.STANDBY_NAMES)
        && isOverridden(name, parameter.value())) {
      throw new UsageException(
          "%s: %s may set an address, a path or a secret, and is not known to be safe to drop"
              .formatted(parameter.location(), name));
    }
  }

  @Override
  public String normalizeName(String name) {
    return resolveAlias(name.replace('-', '_'));
  }

  @Override
  protected boolean isReserved(String name) {
    return RESERVED_NAME.matcher(name).matches();
  }

  /** Includes the syntax of {@code synchronous_standby_names}. */
  @Override
  protected String getValuePunctuation() {
    return super.getValuePunctuation() + "()*\"";
  }
}

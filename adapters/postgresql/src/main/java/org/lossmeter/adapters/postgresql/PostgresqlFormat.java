package org.lossmeter.adapters.postgresql;

import java.util.Locale;
import java.util.regex.Pattern;
import org.lossmeter.adapters.configuration.ConfigurationFormat;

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

  private PostgresqlFormat() {}

  @Override
  public String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replace('-', '_');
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

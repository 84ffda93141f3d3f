package org.lossmeter.adapters.mysql;

import java.util.regex.Pattern;

/**
 * The only options that a trial drops from a user's files: those known to set an identity, or to
 * reach outside the trial. Names are those of {@link OptionPolicy}, without prefixes.
 */
final class IsolatedOptions {
  private static final String ADDRESSES =
      "port|socket|unix_socket|(bind|admin)_address|(admin|extra)_port|extra_max_connections|networking|name_resolve|proxy_protocol_networks";
  private static final String IDENTITIES =
      "server_id|gtid_domain_id|report_(host|port|user|password)|version(_comment|_suffix)?|user|daemonize";
  static final String PATHS =
      "(base|data|tmp|innodb_tmp|(replica|slave)_load_tmp)dir|chroot|ignore_db_dirs?|secure_(file_priv|log_path)|core_file|debug"
          + "|(character_sets|lc_messages|plugin|innodb_(data_home|doublewrite|log_group_home|temp_tablespaces))_dir|language"
          + "|innodb_(buffer_pool_filename|directories|redo_log_archive_dirs|undo_directory|(temp_)?data_file_path|parallel_doublewrite_path)"
          + "|aria_log_dir_path|(pid|des_key|ft_stopword|general_log|slow_query_log|log_slow_query|master_info|relay_log_info)_file"
          + "|log_(error|error_services|bin|bin_index|basename|tc|isam|ddl_recovery|raw)|relay_log(_index)?|general_log";
  private static final String ACCOUNTS =
      "grant_tables|offline_mode|authentication_policy|default_(authentication_plugin|password_lifetime)|mysql_native_password(_proxy_users)?"
          + "|(caching_sha2|sha256)_password_\\w+|password_(history|require_current|reuse_interval)|disconnect_on_expired_password"
          + "|generated_random_password_length|max_password_errors|old_passwords|secure_auth|strict_password_validation"
          + "|show_(replica|slave)_auth_info|validate_user_plugins|persist_only_admin_x509_subject";

  /** These need the user's certificates or keys. */
  private static final String ENCRYPTION =
      "(admin_)?(ssl(_(ca|capath|cert|cipher|crl|crlpath|key|passphrase|fips_mode|session_cache_\\w+))?|tls_(version|ciphersuites))"
          + "|tls_certificates_enforced_validation|binlog_(encryption|rotate_encryption_master_key_at_startup)"
          + "|default_table_encryption|table_encryption_privilege_check|encrypt_(binlog|tmp_disk_tables|tmp_files)|aria_encrypt_tables"
          + "|innodb_(encrypt(ion)?_\\w+|default_encryption_key_id|tablespaces_encryption|(redo|undo)_log_encrypt)";

  /** {@link StartupSql} and {@link ClusterPlugin} refuse the values that would matter. */
  private static final String CODE =
      "init_(file|connect|replica|slave)|early_plugin_load|plugin_maturity";

  /** The options of modules that a trial does not load. */
  private static final String MODULES =
      "(mysqlx|keyring|file_key_management|aws_key_management|hashicorp_key_management|wsrep|group_replication|ndb(cluster|info)?"
          + "|feedback|federated|audit|auth|gssapi|pam|server_audit|sql_error_log|validate_password|(simple|cracklib)_password_check|password_reuse_check"
          + "|authentication_(ldap|kerberos|fido|webauthn|windows)|dragnet|syseventlog|mysqlbackup|telemetry|component_connection_control)([_.].*)?";

  private static final Pattern NAME =
      Pattern.compile(
          String.join("|", ADDRESSES, IDENTITIES, PATHS, ACCOUNTS, ENCRYPTION, CODE, MODULES));

  private IsolatedOptions() {}

  static boolean isIsolated(String name) {
    return NAME.matcher(name).matches() || ReplicationFilters.isFilter(name);
  }
}

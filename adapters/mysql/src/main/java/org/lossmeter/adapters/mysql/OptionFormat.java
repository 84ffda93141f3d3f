package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapters.SettingConflict;
import org.lossmeter.adapters.configuration.ConfigurationFormat;
import org.lossmeter.adapters.configuration.Directive;
import org.lossmeter.adapters.configuration.ServerFiles;
import org.lossmeter.adapters.configuration.SourceLine;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.TrialSettings;

/** The syntax of my.cnf. */
final class OptionFormat extends ConfigurationFormat {
  private static final Pattern GROUP = Pattern.compile("\\[\\s*([^\\]]*?)\\s*\\].*");
  private static final Pattern INCLUDE = Pattern.compile("!include(dir)?\\s+(.+)");
  private static final Pattern OPTION =
      Pattern.compile(
          "(?i)(loose[-_])?([a-z][\\w.-]*)\\s*(?:=\\s*(\"[^\"]*\"|'[^']*'|[^#]*?))?\\s*(?:#.*)?",
          Pattern.DOTALL);
  private static final Pattern RESERVED_NAME =
      Pattern.compile(
          "((loose|skip|enable|disable|maximum|autoset)_)*("
              + "(.*_)?(port|socket|host|address|user|url|file|filename|read_only|directory|directories)|.*(dirs?|path)|.*encrypt.*"
              + "|(plugin|early_plugin|init|ssl|tls|admin_|mysqlx|keyring|file_key|aws_|hashicorp|wsrep|group_replication|ndb|feedback"
              + "|federated|audit|server_audit|validate_|report_|debug|version|getopt|proxy_protocol|log_error_services).*"
              + "|log_(error|bin|bin_index|basename|tc|isam|ddl_recovery|raw)|relay_log(_index)?|general_log|server_id|gtid_domain_id"
              + "|secure_file_priv|bootstrap|chroot|daemonize|help|grant_tables|networking|name_resolve|offline_mode|(replica|slave)_start"
              + "|(replicate|binlog)_(do|ignore|wild|rewrite)_.*|rpl_semi_sync_.*_enabled)");

  /** Role changes and reads need GTIDs, and an uncompressed row-based binary log on every node. */
  private static final Pattern UNSUPPORTED_OPTION =
      Pattern.compile(
          "(?i)binlog_format=(?!row$).*|gtid_mode=(?!on$).*|(skip|disable)_log_(bin|(replica|slave)_updates)=.*"
              + "|log_(replica|slave)_updates=(0|off|false)"
              + "|(wsrep_on|log_bin_compress|binlog_transaction_compression)=(1|on|true)|group_replication_group_name=.+");

  private final Flavor flavor;

  OptionFormat(Flavor flavor) {
    this.flavor = flavor;
  }

  @Override
  protected List<Directive> parseLines(List<SourceLine> lines) {
    List<Directive> directives = new ArrayList<>();
    String serverGroups =
        flavor instanceof MariadbFlavor
            ? "(mysqld|server|mariadbd?|client-server|galera)"
            : "(mysqld|server)";
    String group = "";
    for (SourceLine line : lines) {
      if (line.text().startsWith(";")) {
        continue;
      }
      if (line.text().startsWith("[")) {
        group = line.matchSyntax(GROUP, "[group]").group(1).toLowerCase(Locale.ROOT);
      } else if (line.text().startsWith("!")) {
        Matcher include = line.matchSyntax(INCLUDE, "!include FILE or !includedir DIRECTORY");
        for (Path file :
            include.group(1) == null
                ? List.of(line.resolvePath(include.group(2)))
                : line.listIncludedFiles(include.group(2), ".cnf")) {
          directives.addAll(parseLines(line.readIncludedFile(file)));
        }
      } else if (group.isEmpty()) {
        throw line.createError(
            "expected a group such as [mysqld] before the first option, in UTF-8");
      } else if (group.matches(serverGroups + "-[\\d.]+")) {
        throw line.createError(
            "options for one server version are not supported; move them to [mysqld]");
      } else if (group.matches(serverGroups)) {
        Matcher option = matchOption(line);
        String value = Objects.requireNonNullElse(option.group(3), "ON");
        directives.add(
            new Directive(
                normalizeName(option.group(2)),
                value.replaceFirst("^([\"'])(.*)\\1$", "$2"),
                line));
      }
    }
    return directives;
  }

  /** Semi-sync options get the spelling of the plug-in that lossmeter loads. */
  @Override
  public String normalizeName(String name) {
    String lowercaseName = name.toLowerCase(Locale.ROOT).replace('-', '_');
    return lowercaseName.startsWith("rpl_semi_sync_")
        ? flavor.translateName(
            lowercaseName.replace("master", "source").replace("slave", "replica"))
        : lowercaseName;
  }

  @Override
  protected boolean isReserved(String name) {
    return RESERVED_NAME.matcher(name).matches();
  }

  @Override
  protected boolean isUnsupported(String name, String value) {
    return UNSUPPORTED_OPTION.matcher(name + "=" + value).matches();
  }

  @Override
  protected String getValuePunctuation() {
    return ".,:=+/-";
  }

  /** Returns the option with its canonical name, and its prefix and value as written. */
  static String formatLine(Directive directive) {
    Matcher option = matchOption(directive.source());
    return (option.group(1) == null ? "" : "loose_")
        + directive.name()
        + (option.group(3) == null ? "" : " = " + option.group(3));
  }

  /**
   * Throws if the team's files contradict the trial, or {@code server} lacks an option of {@code
   * database.settings}.
   */
  void checkSettings(TrialSettings settings, LocalConfiguration machine, Path server) {
    for (ServerFiles files : readAllFiles(settings, machine)) {
      files.refuseConflict(findConflict(files, settings.replication()));
      if (!settings.database().tls()
          && ServerVariables.normalizeNames(files.resolveValues(Map.of()))
              .isEnabled("require_secure_transport")) {
        files.refuseConflict(
            new SettingConflict("require_secure_transport", "ON", "database.tls must be true"));
      }
    }
    // The help text lacks the options of plug-ins.
    List<String> names =
        normalizeSettings(settings).keySet().stream()
            .filter(name -> !name.startsWith("rpl_semi_sync_"))
            .toList();
    if (names.isEmpty()) {
      return;
    }
    try {
      String help =
          ServerPrograms.runProgram(
                  List.of(
                      server.toString(),
                      "--no-defaults",
                      "--datadir=/nonexistent",
                      "--verbose",
                      "--help"))
              .replace('-', '_');
      UsageException.throwIfAny(
          names.stream()
              .filter(name -> !Pattern.compile("__" + name + "\\b").matcher(help).find())
              .map(name -> "database.settings." + name + " is not an option of " + server)
              .toList());
    } catch (IOException e) {
      throw new UsageException("cannot list the options of " + server + ": " + e.getMessage(), e);
    }
  }

  /**
   * A failover tool may enable semi-sync at a promotion, so the replica's flag alone suits every
   * mode.
   */
  @Nullable SettingConflict findConflict(ServerFiles files, ReplicationSettings replication) {
    ServerVariables variables =
        ServerVariables.normalizeNames(
            files.resolveValues(
                Map.of(
                    flavor.translateName(ServerVariables.SOURCE_ENABLED),
                    "OFF",
                    flavor.translateName("rpl_semi_sync_source_timeout"),
                    "10000",
                    "sync_relay_log",
                    "10000")));
    SettingConflict conflict =
        variables.isEnabled(ServerVariables.REPLICA_ENABLED)
            ? null
            : variables.findRoleConflict(replication.mode(), true);
    return conflict != null ? conflict : variables.findConflict(replication);
  }

  private static Matcher matchOption(SourceLine line) {
    return line.matchSyntax(OPTION, "name or name = value");
  }
}

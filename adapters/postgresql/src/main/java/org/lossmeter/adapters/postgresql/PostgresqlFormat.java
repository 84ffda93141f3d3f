package org.lossmeter.adapters.postgresql;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.lossmeter.adapters.configuration.ConfigurationFormat;
import org.lossmeter.adapters.configuration.Directive;
import org.lossmeter.adapters.configuration.ServerFiles;
import org.lossmeter.adapters.configuration.SourceLine;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.TrialSettings;

/** The syntax of postgresql.conf. */
final class PostgresqlFormat extends ConfigurationFormat {
  static final PostgresqlFormat INSTANCE = new PostgresqlFormat();

  /** Holds {@link ServerFiles#formatSummary}. */
  static final String SUMMARY_PARAMETER = "lossmeter.configuration";

  private static final Pattern SYNTAX =
      Pattern.compile(
          "([A-Za-z_][\\w.]*+)\\s*=?\\s*(?:'((?:[^'\\\\]++|\\\\.|'')*+)'|([\\w.:/+-]+))\\s*(?:#.*)?",
          Pattern.DOTALL);
  private static final Pattern RESERVED_NAME =
      Pattern.compile(
          "port|listen_addresses|cluster_name|role|hot_standby|restart_after_crash|dynamic_shared_memory_type"
              + "|logging_collector|log_destination|lc_messages|jit_provider|lo_compat_privileges|sync_replication_slots"
              + "|.*_(file|filename|dir|directory|directories|path|command|library|libraries|tablespaces?|read_only|standby_names|standby_slots)"
              + "|(include|ssl|unix_socket|bonjour|syslog|krb_|gss_|primary_|recovery_target|allow_).*");

  private PostgresqlFormat() {}

  @Override
  protected List<Directive> parseLines(List<SourceLine> lines) {
    List<Directive> directives = new ArrayList<>();
    for (SourceLine line : lines) {
      Matcher match = line.matchSyntax(SYNTAX, "name = value or name = 'value'");
      String name = normalizeName(match.group(1));
      String value =
          match.group(2) == null
              ? match.group(3)
              : match.group(2).replaceAll("'(')|\\\\(.)", "$1$2");
      if (!name.matches("include(_dir|_if_exists)?")) {
        directives.add(new Directive(name, value, line));
      } else if (!name.equals("include_if_exists") || Files.exists(line.resolvePath(value))) {
        for (Path file :
            name.equals("include_dir")
                ? line.listIncludedFiles(value, ".conf")
                : List.of(line.resolvePath(value))) {
          directives.addAll(parseLines(line.readIncludedFile(file)));
        }
      }
    }
    return directives;
  }

  @Override
  protected List<Directive> parseToolFiles(List<String> files) {
    return PatroniFiles.parseFiles(files);
  }

  @Override
  public String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replace('-', '_');
  }

  @Override
  protected boolean isReserved(String name) {
    return RESERVED_NAME.matcher(name).matches() || PatroniFiles.isReserved(name);
  }

  /**
   * Throws if the team's files contradict the trial. Under Patroni, only the running servers can
   * show that.
   */
  void checkFiles(TrialSettings settings, LocalConfiguration machine) {
    for (ServerFiles files : readAllFiles(settings, machine)) {
      if (!PatroniTool.isSelected(settings)) {
        files.refuseConflict(resolveConfiguration(files).findConflict(settings, true));
      }
    }
  }

  /** Returns what a server with {@code files} would report. */
  static ServerConfiguration resolveConfiguration(ServerFiles files) {
    SortedMap<String, String> values =
        files.resolveValues(
            Map.of(ServerParameters.FSYNC, "on", ServerParameters.SYNCHRONOUS_COMMIT, "on"));
    values.replaceAll(
        (name, value) ->
            value
                .toLowerCase(Locale.ROOT)
                .replaceFirst("^(true|yes|1)$", "on")
                .replaceFirst("^(false|no|0)$", "off"));
    return ServerConfiguration.parseParameters(values, null);
  }
}

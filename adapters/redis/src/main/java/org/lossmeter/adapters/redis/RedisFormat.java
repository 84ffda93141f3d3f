package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.lossmeter.adapters.configuration.ConfigurationFormat;
import org.lossmeter.adapters.configuration.Directive;
import org.lossmeter.adapters.configuration.ServerFiles;
import org.lossmeter.adapters.configuration.SourceLine;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.TrialSettings;

/** The syntax of redis.conf. */
final class RedisFormat extends ConfigurationFormat {
  static final RedisFormat INSTANCE = new RedisFormat();

  /** Holds {@link ServerFiles#formatSummary}. It is free text, and has no effect without syslog. */
  static final String SUMMARY_PARAMETER = "syslog-ident";

  private static final Pattern SYNTAX = Pattern.compile("([A-Za-z][\\w.-]*)\\s+((\\S+)\\s*(.*))");
  private static final Pattern RESERVED_NAME =
      Pattern.compile(
          "port|dir|.*(file|filename|dirname)|daemonize|supervised|protected-mode|include|loadmodule"
              + "|(master|primary)?user|rename-command|replicaof|sentinel|.*proc-title.*|replica-serve-stale-data"
              + "|(bind|unixsocket|replica-announce).*|(tls|rdma|socket|syslog|cluster|enable|search|ts|bf|cf)-.*");

  private RedisFormat() {}

  @Override
  protected List<Directive> parseLines(List<SourceLine> lines) {
    List<Directive> directives = new ArrayList<>();
    for (SourceLine line : lines) {
      Matcher match = line.matchSyntax(SYNTAX, "a name and a value");
      String name = normalizeName(match.group(1));
      String value = match.group(2).replaceFirst("^([\"'])([\\w./*-]+)\\1$", "$2");
      if (name.equals("include")) {
        String[] glob = value.split("\\*", 2);
        for (Path file :
            glob.length == 2
                ? line.listIncludedFiles(glob[0], glob[1])
                : List.of(line.resolvePath(value))) {
          directives.addAll(parseLines(line.readIncludedFile(file)));
        }
      } else if (name.equals("client-output-buffer-limit")) {
        // Each client class is a setting of its own.
        directives.add(new Directive(name + " " + match.group(3), match.group(4), line));
      } else {
        directives.add(new Directive(name, value, line));
      }
    }
    return directives;
  }

  @Override
  public String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replace("slave", "replica");
  }

  @Override
  protected boolean isReserved(String name) {
    return RESERVED_NAME.matcher(name).matches();
  }

  @Override
  protected boolean isUnsupported(String name, String value) {
    return name.equals("cluster-enabled") && value.equalsIgnoreCase("yes");
  }

  /**
   * Throws if the team's files contradict the trial, or {@code server} refuses {@code
   * database.settings}.
   */
  void checkSettings(TrialSettings settings, LocalConfiguration machine, Path server) {
    for (ServerFiles files : readAllFiles(settings, machine)) {
      files.refuseConflict(
          new RedisConfiguration(
                  files.resolveValues(
                      Map.of(
                          RedisConfiguration.APPEND_ONLY,
                          "no",
                          RedisConfiguration.APPEND_FSYNC,
                          "everysec")))
              .findConflict(settings));
    }
    List<String> errors = new ArrayList<>();
    normalizeSettings(settings)
        .forEach(
            (name, value) -> {
              try {
                // Without a port, the server exits after it has checked its configuration.
                ServerPrograms.runProgram(
                    List.of(
                        "sh",
                        "-c",
                        "printf '%s\\nport 0\\nloglevel warning\\n' \"$1\" | \"$0\" -",
                        server.toString(),
                        formatLine(name, value)));
              } catch (IOException e) {
                String output = String.valueOf(e.getMessage());
                if (!output.contains("Configured to not listen anywhere")) {
                  errors.add(
                      "database.settings."
                          + name
                          + " is refused by the server: "
                          + output.substring(output.lastIndexOf('\n') + 1));
                }
              }
            });
    UsageException.throwIfAny(errors);
  }

  static String formatLine(String name, String value) {
    return name + " " + (value.isBlank() ? "\"\"" : value);
  }
}

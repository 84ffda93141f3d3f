package org.lossmeter.settings;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.action.HookedAction;
import org.lossmeter.settings.yaml.Section;
import org.lossmeter.settings.yaml.Value;

/**
 * A database cluster that lossmeter did not start.
 *
 * @param nodes the addresses of {@code database-1}, {@code database-2} and so on
 * @param passwordFile the absolute path of a file that holds the password of {@code user}
 * @param endpoints by name, addresses that lead to the primary, such as a proxy's
 * @param caFile the trusted certificates in PEM; null for those of the Java runtime
 * @param clientCertificateFile the client's certificate and PKCS #8 key in PEM
 * @param cleanupHook the hook that restores the cluster after each attempt
 * @param owner the agent that runs the controllers and hooks; null if the coordinator chooses it
 * @param actions by the name of a step's action, {@code heal} or {@code restore}, the hook that
 *     applies it
 */
public record AttachedCluster(
    List<Endpoint> nodes,
    @Nullable String user,
    @Nullable String passwordFile,
    Map<String, Endpoint> endpoints,
    @Nullable String caFile,
    @Nullable String clientCertificateFile,
    @Nullable String cleanupHook,
    @Nullable Endpoint owner,
    Map<String, String> actions) {
  /** Precedes the name of an entry of {@code actions} where the name of a hook is expected. */
  public static final String ACTION_PREFIX = "actions:";

  /** Creates a cluster without a configured owner or actions. */
  public AttachedCluster(
      List<Endpoint> nodes,
      @Nullable String user,
      @Nullable String passwordFile,
      Map<String, Endpoint> endpoints,
      @Nullable String caFile,
      @Nullable String clientCertificateFile,
      @Nullable String cleanupHook) {
    this(
        nodes,
        user,
        passwordFile,
        endpoints,
        caFile,
        clientCertificateFile,
        cleanupHook,
        null,
        Map.of());
  }

  /** {@code hookReader} converts the name of a hook. */
  static Map<String, String> readActions(Section cluster, Function<Value, String> hookReader) {
    List<String> names =
        Stream.concat(
                HookedAction.ACTIONS.stream().map(Action::getLabel),
                Stream.of(HookedAction.HEAL, HookedAction.RESTORE))
            .toList();
    Map<String, String> actions = new TreeMap<>();
    cluster
        .findValue("actions")
        .map(Value::asMap)
        .orElse(Map.of())
        .forEach(
            (name, hook) -> {
              String label = name.toLowerCase(Locale.ROOT).replace('_', '-');
              if (!names.contains(label)) {
                throw hook.createError(
                    "is no action that a hook can apply; expected one of "
                        + String.join(", ", names));
              }
              actions.put(label, hookReader.apply(hook));
            });
    return actions;
  }

  /** Returns the address that {@code database.endpoint} names, and throws if it is not defined. */
  public Optional<Endpoint> findEndpoint(DatabaseSettings database) {
    String name = database.endpoint();
    if (name != null && !endpoints.containsKey(name)) {
      throw new UsageException(
          "database.endpoint is \"%s\", but the endpoints of database.cluster are %s"
              .formatted(
                  name,
                  endpoints.keySet().stream()
                      .map(key -> Value.mayContainPassword(key) ? "(redacted)" : key)
                      .toList()));
    }
    return Optional.ofNullable(name).map(endpoints::get);
  }

  /** Returns the first line of {@code passwordFile}, or the empty string without that file. */
  public String readPassword() {
    try {
      return passwordFile == null
          ? ""
          : Files.readString(Path.of(passwordFile)).lines().findFirst().orElse("");
    } catch (IOException e) {
      throw new UsageException("cannot read password_file " + passwordFile + ": " + e, e);
    }
  }
}

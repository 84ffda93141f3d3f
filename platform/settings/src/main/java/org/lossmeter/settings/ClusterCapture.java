package org.lossmeter.settings;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.core.util.Separators;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;

/**
 * The file that {@code lossmeter capture} writes: what a running cluster reported. It holds no
 * secret.
 *
 * @param type the {@code database.type}
 * @param capturedAt the time in ISO 8601
 * @param nodes the primary, followed by its replicas
 * @param outsidePeers what else replicates from the nodes
 * @param commitOverrides the settings of roles and databases that weaken commits
 * @param unsupported sentences that each describe something that no trial can reproduce
 * @param unreproduced sentences that each name a replication fact that a trial runs without, and
 *     that is not known to be harmless. Each rules out a yes
 * @param tmpfsSettings the settings whose data directory is on a tmpfs, each with its node's
 *     address
 */
public record ClusterCapture(
    int captureVersion,
    String type,
    String capturedAt,
    List<Node> nodes,
    List<Peer> outsidePeers,
    List<ScopedSetting> commitOverrides,
    List<String> unsupported,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> unreproduced,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> tmpfsSettings) {
  /** Version 1 lacks {@code unreproduced}, {@code tmpfsSettings} and the nodes' {@code origins}. */
  public static final int VERSION = 2;

  private static final long MAX_FILE_BYTES = 4 << 20;

  /** Where a server has a value from, which decides whether the value survives a restart. */
  public enum Origin {
    /** The server read it from its configuration files. */
    @JsonProperty("file")
    FILE,
    /** It overrides those files at each start, as the command line does. */
    @JsonProperty("override")
    OVERRIDE,
    /** It overrides them from a file of the server's own, which may have changed since. */
    @JsonProperty("persisted")
    PERSISTED,
    /** A failover tool writes it from its own configuration at each start. */
    @JsonProperty("generated")
    GENERATED,
    /** It was set at run time, or the server does not report its origin. */
    @JsonProperty("run_time")
    RUN_TIME
  }

  /**
   * One server.
   *
   * @param server its effective settings, as lines of its own configuration file
   * @param failoverTool likewise for its failover tool; empty if that was not captured
   * @param omitted the names of the settings that set an identity, an address, a path or a secret
   * @param origins by name, for the replication settings that are not known to be defaults, and for
   *     the libraries of installed plug-ins
   */
  public record Node(
      String address,
      String version,
      List<String> server,
      List<String> failoverTool,
      List<String> omitted,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Origin> origins) {
    public Node(
        String address,
        String version,
        List<String> server,
        List<String> failoverTool,
        List<String> omitted) {
      this(address, version, server, failoverTool, omitted, Map.of());
    }

    public Node {
      Objects.requireNonNull(address, "address");
      Objects.requireNonNull(version, "version");
      server = List.copyOf(server);
      failoverTool = List.copyOf(failoverTool);
      omitted = List.copyOf(omitted);
      origins = Map.copyOf(origins);
    }
  }

  /**
   * A replica or log receiver that is not among the nodes.
   *
   * @param confirmsCommits whether a primary may acknowledge a write on its confirmation
   * @param name the name by which a primary selects it; empty if it has none, or that is unknown
   */
  public record Peer(
      String description,
      boolean confirmsCommits,
      @JsonSetter(nulls = Nulls.AS_EMPTY) String name) {
    public Peer(String description, boolean confirmsCommits) {
      this(description, confirmsCommits, "");
    }

    public Peer {
      Objects.requireNonNull(description, "description");
    }
  }

  /** A setting for the sessions that {@code scope} names, such as {@code role payments}. */
  public record ScopedSetting(String scope, String name, String value) {
    public ScopedSetting {
      Objects.requireNonNull(scope, "scope");
      Objects.requireNonNull(name, "name");
      Objects.requireNonNull(value, "value");
    }
  }

  public ClusterCapture {
    Objects.requireNonNull(type, "type");
    Objects.requireNonNull(capturedAt, "capturedAt");
    nodes = List.copyOf(nodes);
    outsidePeers = List.copyOf(outsidePeers);
    commitOverrides = List.copyOf(commitOverrides);
    unsupported = List.copyOf(unsupported);
    unreproduced = List.copyOf(unreproduced);
    tmpfsSettings = List.copyOf(tmpfsSettings);
  }

  /** Throws a {@link UsageException} unless {@code file} is a capture that this release reads. */
  public static ClusterCapture readFile(Path file) {
    try {
      if (Files.size(file) > MAX_FILE_BYTES) {
        throw new IOException("it is larger than " + MAX_FILE_BYTES + " bytes");
      }
      int version = Json.getMapper().readTree(file.toFile()).path("capture_version").asInt();
      if (version < 1 || version > VERSION) {
        throw new IOException("capture_version is " + version + "; expected 1 to " + VERSION);
      }
      return Json.getMapper().readValue(file.toFile(), ClusterCapture.class);
    } catch (IOException e) {
      throw new UsageException(
          "cannot read the capture %s, which `lossmeter capture` writes: %s"
              .formatted(file, e.toString().lines().findFirst().orElse("")),
          e);
    }
  }

  /** Returns the file's content, with each setting on a line of its own. */
  public String formatFile() throws IOException {
    DefaultIndenter indenter = new DefaultIndenter("  ", "\n");
    DefaultPrettyPrinter printer =
        new DefaultPrettyPrinter(
                Separators.createDefaultInstance()
                    .withObjectFieldValueSpacing(Separators.Spacing.AFTER)
                    .withObjectEmptySeparator("")
                    .withArrayEmptySeparator(""))
            .withObjectIndenter(indenter)
            .withArrayIndenter(indenter);
    return Json.getMapper().writer(printer).writeValueAsString(this) + "\n";
  }

  /** Returns the date of the capture, such as 2027-01-31. */
  public String formatDate() {
    return capturedAt.split("T", 2)[0];
  }
}

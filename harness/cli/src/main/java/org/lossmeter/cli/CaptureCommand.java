package org.lossmeter.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.Captures;
import org.lossmeter.adapter.ClusterCapturer;
import org.lossmeter.common.AdapterJars;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.AttachedCluster;
import org.lossmeter.settings.ClusterCapture;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Writes what a running cluster reports to a file, from which trials start their own servers. */
@Command(
    name = "capture",
    description =
        "Reads a running cluster's effective settings, overrides and replication peers, so that trials can run them. It changes nothing and records no secret.")
final class CaptureCommand implements Callable<Integer> {
  @Parameters(paramLabel = "CLUSTER", description = "An entry of clusters in --local-config.")
  String clusterName;

  @Option(
      names = "--type",
      paramLabel = "TYPE",
      required = true,
      description = "The database.type of the cluster.")
  String type;

  @Option(
      names = "--local-config",
      paramLabel = "FILE",
      required = true,
      description = "The file with the cluster's addresses and account.")
  Path localConfigurationFile;

  @Option(names = "--output", paramLabel = "FILE", required = true, description = "The capture.")
  Path outputFile;

  @Option(
      names = "--tls",
      description = "Connect with TLS. A cluster with certificate files implies it.")
  boolean tls;

  @Option(
      names = "--failover-tool",
      paramLabel = "ADDRESS",
      description =
          "The URL or HOST:PORT at which any member of the failover tool answers queries.")
  @Nullable String toolAddress;

  @Option(
      names = "--failover-tool-password-file",
      paramLabel = "FILE",
      description = "The failover tool's password, if it has one.")
  @Nullable Path toolPasswordFile;

  @Override
  public Integer call() throws IOException {
    LocalConfiguration machine = LocalConfiguration.load(localConfigurationFile);
    AdapterJars.loadJars(machine.adapterJars());
    ClusterCapture capture = Captures.captureCluster(createSettings(machine), machine, findTool());
    Files.writeString(outputFile, capture.formatFile());
    StandardOutput.printText(describeCapture(capture));
    return 0;
  }

  private TrialSettings createSettings(LocalConfiguration machine) {
    AttachedCluster cluster = machine.clusters().get(clusterName);
    if (cluster == null) {
      throw new UsageException(
          "CLUSTER is \"%s\", but the clusters in --local-config are %s"
              .formatted(clusterName, machine.clusters().keySet()));
    }
    boolean hasCertificates = cluster.caFile() != null || cluster.clientCertificateFile() != null;
    return SettingsLoader.load(
        null,
        List.of(
            "database.type=" + Json.getMapper().valueToTree(type),
            "database.cluster=" + Json.getMapper().valueToTree(clusterName),
            "database.nodes=" + cluster.nodes().size(),
            "database.tls=" + (tls || hasCertificates),
            "fault.type=none"),
        Runtime.getRuntime().availableProcessors());
  }

  private ClusterCapturer.@Nullable ToolAccess findTool() throws IOException {
    if (toolAddress == null) {
      return null;
    }
    String password =
        toolPasswordFile == null
            ? ""
            : Files.readString(toolPasswordFile).lines().findFirst().orElse("");
    return new ClusterCapturer.ToolAccess(toolAddress, password);
  }

  private String describeCapture(ClusterCapture capture) {
    StringBuilder text = new StringBuilder("Wrote " + outputFile + ".\n");
    for (int index = 0; index < capture.nodes().size(); index++) {
      ClusterCapture.Node node = capture.nodes().get(index);
      text.append(
          "  database-%d: %s, version %s, %d settings%s\n"
              .formatted(
                  index + 1,
                  node.address(),
                  node.version(),
                  node.server().size(),
                  node.failoverTool().isEmpty() ? "" : " and those of its failover tool"));
    }
    for (ClusterCapture.Peer peer : capture.outsidePeers()) {
      text.append(
          "Outside the cluster, %s %s.\n"
              .formatted(
                  peer.description(),
                  peer.confirmsCommits()
                      ? "can confirm commits, so trials that wait for replicas are refused"
                      : "confirms no commit"));
    }
    for (ClusterCapture.ScopedSetting setting : capture.commitOverrides()) {
      text.append(
          "For %s, %s = %s weakens commits, which rules out a yes.\n"
              .formatted(setting.scope(), setting.name(), setting.value()));
    }
    for (String setting : capture.tmpfsSettings()) {
      text.append(setting + " is on a tmpfs, so trials that wait for replicas are refused.\n");
    }
    capture.unreproduced().forEach(fact -> text.append("A yes is ruled out: " + fact + ".\n"));
    capture.unsupported().forEach(problem -> text.append("Trials are refused: " + problem + ".\n"));
    return text + "To run it, name the file as `capture` in an entry of `configurations`.\n";
  }
}

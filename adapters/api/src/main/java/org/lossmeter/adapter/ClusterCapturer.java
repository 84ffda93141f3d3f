package org.lossmeter.adapter;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.settings.ClusterCapture;
import org.lossmeter.settings.LocalConfiguration;

/**
 * An optional capability of a {@code database.type}: reading a running cluster for {@code lossmeter
 * capture}. Found by {@link java.util.ServiceLoader}.
 */
public interface ClusterCapturer {
  /**
   * Where the cluster's failover tool answers queries.
   *
   * @param password empty if it needs none
   */
  record ToolAccess(String address, String password) {}

  /** The fields of {@link ClusterCapture} that the servers report. */
  record Report(
      List<ClusterCapture.Node> nodes,
      List<ClusterCapture.Peer> outsidePeers,
      List<ClusterCapture.ScopedSetting> commitOverrides,
      List<String> unsupported,
      List<String> unreproduced,
      List<String> tmpfsSettings) {
    public Report(
        List<ClusterCapture.Node> nodes,
        List<ClusterCapture.Peer> outsidePeers,
        List<ClusterCapture.ScopedSetting> commitOverrides,
        List<String> unsupported) {
      this(nodes, outsidePeers, commitOverrides, unsupported, List.of(), List.of());
    }
  }

  List<String> listTypes();

  /**
   * Reads the attached cluster of {@code context}, and changes nothing. No result or message holds
   * a secret.
   *
   * @throws org.lossmeter.common.UsageException that names a missing grant
   */
  Report captureCluster(AdapterContext context, @Nullable ToolAccess tool) throws IOException;

  /** Returns the version output of the program that trials on this machine start. */
  String queryProgramVersion(String type, LocalConfiguration machine) throws IOException;

  /** Returns how many leading numbers of a version identify a release series. */
  int countSeriesNumbers();
}

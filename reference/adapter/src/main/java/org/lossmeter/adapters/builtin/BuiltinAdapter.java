package org.lossmeter.adapters.builtin;

import java.util.List;
import java.util.Set;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Capability;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.NodeLauncher;
import org.lossmeter.adapter.ResourceEstimate;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.adapters.resp.RespDialect;
import org.lossmeter.adapters.resp.RespWriteClient;
import org.lossmeter.common.UsageException;
import org.lossmeter.database.state.StateStore;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.TimeoutAction;
import org.lossmeter.settings.TrialSettings;

/** The adapter for {@code database.type: builtin}, which supports every fault. */
public final class BuiltinAdapter implements DatabaseAdapter {
  static final String TYPE = "builtin";

  /** The client name of load connections, by which the final read ends them. */
  static final String LOAD_CLIENT_NAME = "lossmeter-load";

  private static final long RESIDENT_BYTES = 144L << 20;
  private static final double IDLE_CORES = 0.05;

  /** The mean over one primary and two replicas. */
  private static final double CORE_SECONDS_PER_WRITE = 5.3e-6;

  @Override
  public String getType() {
    return TYPE;
  }

  @Override
  public Set<Capability> getCapabilities() {
    return Set.of(Capability.CALIBRATION);
  }

  @Override
  public boolean sustainsDefaultRate() {
    return true;
  }

  @Override
  public boolean withholdsVoteAfterRestart() {
    return true;
  }

  @Override
  public void validate(TrialSettings settings) {
    if (!settings.database().settings().isEmpty()) {
      throw new UsageException(
          "database.settings "
              + settings.database().settings().keySet()
              + " is not supported: the builtin database has no server settings");
    }

    if (settings.load().onTimeout() != null && settings.load().onTimeout() != TimeoutAction.CLOSE) {
      throw new UsageException(
          "load.on_timeout must be close: the builtin database has no cancel request");
    }
    if (settings.load().keys() >= StateStore.MAX_KEY_COUNT) {
      throw new UsageException(
          "load.keys is "
              + settings.load().keys()
              + ", but the builtin database needs fewer than "
              + StateStore.MAX_KEY_COUNT);
    }
  }

  @Override
  public void checkMachine(TrialSettings settings, LocalConfiguration localConfiguration) {
    // A node needs only the JVM that runs the agent.
  }

  @Override
  public ResourceEstimate estimateNodeResources(TrialSettings settings) {
    LoadSettings load = settings.load();
    return new ResourceEstimate(
        IDLE_CORES + load.getPeakRate() * CORE_SECONDS_PER_WRITE,
        RESIDENT_BYTES,
        DiskModel.estimateNodeBytes(settings));
  }

  @Override
  public NodeLauncher createNodeLauncher() {
    return new BuiltinLauncher();
  }

  @Override
  public WriteClient createWriteClient(AdapterContext context) {
    return new RespWriteClient(
        context.dialer(),
        RespDialect.withoutConfirmation(
            List.of(
                List.of("AUTH", context.plan().token()),
                List.of("CLIENT", "SETNAME", LOAD_CLIENT_NAME),
                // Every ack then has the process and term of the handshake.
                List.of("PINTERM"))),
        context.plan().settings().database().groupCommitInterval());
  }

  @Override
  public ClusterObserver createClusterObserver(AdapterContext context) {
    return new BuiltinClusterAdmin(context);
  }

  @Override
  public RowReader createRowReader(AdapterContext context) {
    return new BuiltinRowReader(context.plan());
  }
}

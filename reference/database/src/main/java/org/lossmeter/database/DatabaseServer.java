package org.lossmeter.database;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import java.io.IOException;
import java.nio.file.Path;
import org.lossmeter.database.log.LogRetention;
import org.lossmeter.database.replication.DatabaseNode;
import org.lossmeter.database.replication.NodeEnvironment;
import org.lossmeter.database.replication.NodeOptions;
import org.lossmeter.database.server.Calibration;
import org.lossmeter.database.server.ChannelLink;
import org.lossmeter.database.server.ClientConnection;
import org.lossmeter.database.server.CommandDispatcher;
import org.lossmeter.database.server.ServerLoop;
import org.lossmeter.database.state.StateStore;
import org.lossmeter.network.Listeners;
import org.lossmeter.process.ProcessContext;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.storage.FileStorage;
import org.lossmeter.storage.MultipartFile;
import org.lossmeter.storage.Storage;

/** A running database node that serves clients and replicas on one port. */
public final class DatabaseServer implements AutoCloseable {
  private final ServerLoop loop;

  private DatabaseServer(ServerLoop loop) {
    this.loop = loop;
  }

  /**
   * Recovers {@code storage} and returns once the node listens. A later storage failure stops the
   * node and goes to the uncaught exception handler.
   */
  public static DatabaseServer start(ProcessContext context, Storage storage) throws IOException {
    ProcessConfiguration configuration = context.getConfiguration();
    TrialSettings settings = context.getPlan().settings();
    Path runtimeDirectory = Path.of(configuration.runtimeDirectory());
    NodeOptions options =
        new NodeOptions(
            context.getName(),
            configuration.incarnation(),
            settings.replication(),
            settings.database().groupCommitInterval(),
            settings.failover().restartAsPrimary(),
            StateStore.DEFAULT_MEMTABLE_BYTES,
            MultipartFile.DEFAULT_PART_BYTES,
            LogRetention.loadBytes(settings, runtimeDirectory));
    Storage runtimeStorage = FileStorage.open(runtimeDirectory, runtimeDirectory);
    ServerLoop loop = new ServerLoop(!options.groupCommitInterval().isZero());
    NodeEnvironment environment =
        new NodeEnvironment(
            storage,
            runtimeStorage,
            loop,
            (peer, listener) -> ChannelLink.connect(context, loop, peer, listener),
            (kind, details) -> context.getEventLog().record(kind, context.getName(), details));
    try {
      DatabaseNode node = loop.awaitCall(() -> DatabaseNode.open(options, environment));
      loop.deferInputWhile(
          () -> node.getPrimaryRole() != null && node.getPrimaryRole().isIdleUntilGroupCommit());
      CommandDispatcher dispatcher =
          new CommandDispatcher(node, loop, context.getPlan(), new Calibration(configuration));
      Listeners.bind(
          loop.getEventLoop(),
          configuration.bindHost(),
          context.getPort(),
          new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
              channel.pipeline().addLast(new ClientConnection(channel, loop, dispatcher));
            }
          });
    } catch (IOException e) {
      loop.close();
      throw e;
    }
    return new DatabaseServer(loop);
  }

  /** Closes every connection and stops the node's threads, without a final fsync. */
  @Override
  public void close() {
    loop.close();
  }
}

package org.lossmeter.adapters.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoopGroup;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.network.EventLoops;

/** A write client whose latest connection the test can cancel. */
public final class LoadSession implements AutoCloseable {
  private final EventLoopGroup group = EventLoops.createGroup(1, "test-session");
  private final WriteClient client;
  private WriteConnection connection;

  public LoadSession(AdapterContext context) {
    client = Adapters.find(context.plan().settings().database().type()).createWriteClient(context);
  }

  /** Sends one write on a new connection, and returns the listener of its reply. */
  public RecordingListener sendWrite(String node, String value) throws Exception {
    RecordingListener listener = new RecordingListener();
    byte[] bytes = value.getBytes(UTF_8);
    connection = group.submit(() -> client.connect(node, group.next(), listener)).get().get();
    group
        .submit(
            () -> {
              connection.send(bytes, bytes.length, bytes, bytes.length);
              connection.flush();
            })
        .get();
    return listener;
  }

  public boolean cancelWrite() throws Exception {
    return group.submit(connection::cancel).get();
  }

  @Override
  public void close() {
    client.close();
    EventLoops.shutDownGroup(group);
  }
}

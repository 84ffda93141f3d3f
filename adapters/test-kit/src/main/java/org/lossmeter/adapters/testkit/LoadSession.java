package org.lossmeter.adapters.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoopGroup;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.network.EventLoops;

/** A write client whose latest connection the test can cancel. */
public final class LoadSession implements AutoCloseable {
  private final EventLoopGroup group = EventLoops.createGroup(1, "test-session");
  private final WriteClient client;
  private @Nullable WriteConnection connection;

  public LoadSession(AdapterContext context) {
    client = Adapters.find(context.plan().settings().database().type()).createWriteClient(context);
  }

  /** Sends one write on a new connection, and returns the listener of its reply. */
  public RecordingListener sendWrite(String node, String value) throws Exception {
    RecordingListener listener = new RecordingListener();
    byte[] bytes = value.getBytes(UTF_8);
    WriteConnection opened =
        group.submit(() -> client.connect(node, group.next(), listener)).get().get();
    connection = opened;
    group
        .submit(
            () -> {
              opened.send(bytes, bytes.length, bytes, bytes.length);
              opened.flush();
            })
        .get();
    return listener;
  }

  public void endSetup() {
    client.endSetup();
  }

  public boolean requiresSequentialReconnect() {
    return Objects.requireNonNull(connection, "no write was sent").requiresSequentialReconnect();
  }

  public boolean cancelWrite() throws Exception {
    return group.submit(Objects.requireNonNull(connection, "no write was sent")::cancel).get();
  }

  /** Closes the latest connection, as its client does at {@code load.timeout}. */
  public void abandonWrite() throws Exception {
    group.submit(Objects.requireNonNull(connection, "no write was sent")::close).get();
  }

  @Override
  public void close() {
    client.close();
    EventLoops.shutDownGroup(group);
  }
}

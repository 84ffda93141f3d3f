package org.lossmeter.agent;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import org.lossmeter.control.Credentials;
import org.lossmeter.network.EventLoops;

/**
 * The process behind {@link LocalAgent}. It prints its address, and exits when the input closes.
 */
public final class AgentMain {
  private AgentMain() {}

  /** Arguments: the data directory, and optionally the local configuration file. */
  public static void main(String[] args) throws IOException {

    // Standard error is the user's terminal, and the event logs hold everything below this level.
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "warn");
    AgentOptions options =
        AgentOptions.createLocal(Path.of(args[0]), args.length > 1 ? Path.of(args[1]) : null);
    EventLoopGroup group =
        EventLoops.createGroup(Runtime.getRuntime().availableProcessors(), "agent");
    try (AgentServer server =
        new AgentServer(options, Credentials.load(options.credentialsDirectory()), group)) {
      System.out.println(server.getEndpoint());
      System.in.readAllBytes();
    }
    System.exit(0);
  }
}

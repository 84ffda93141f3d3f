package org.lossmeter.agent;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.control.Credentials;
import org.lossmeter.network.EventLoops;
import org.lossmeter.process.ShutdownDelay;

/**
 * The process behind {@link LocalAgent}. It prints its address, and exits when the input closes. It
 * outlasts a SIGTERM to the whole process tree, so that its attempts keep their finished rounds.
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
    CompletableFuture<Void> serverEnd = new CompletableFuture<>();
    try (AgentServer server =
        new AgentServer(options, Credentials.load(options.credentialsDirectory()), group)) {
      ShutdownDelay.delayShutdown(server::markMachineLost, serverEnd);
      System.out.println(server.getEndpoint());
      System.in.readAllBytes();
    } finally {
      serverEnd.complete(null);
    }
    System.exit(0);
  }
}

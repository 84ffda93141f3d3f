package org.lossmeter.agent;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;

/**
 * How an agent serves its machine.
 *
 * @param listenAddress port 0 picks a free one; the processes of trials bind the same host
 * @param advertisedHost the name under which other machines reach this one
 * @param firstPort with {@code lastPort}, the range for the processes of trials; 0 lets the kernel
 *     choose
 * @param cores overrides the measured count, as {@code memoryBytes} does
 * @param resumeAttempts whether attempts that were running when the agent last died continue
 * @param dataLimitBytes the limit on the database and ledger files of all stopped attempts
 */
public record AgentOptions(
    Path dataDirectory,
    Endpoint listenAddress,
    String advertisedHost,
    int firstPort,
    int lastPort,
    @Nullable Integer cores,
    @Nullable Long memoryBytes,
    @Nullable Path credentialsDirectory,
    @Nullable Path localConfigurationFile,
    boolean resumeAttempts,
    long dataLimitBytes) {
  public static final String LOOPBACK_HOST = "127.0.0.1";

  public AgentOptions {
    dataDirectory = dataDirectory.toAbsolutePath();
  }

  /** Returns the options of an agent that serves one command on this machine. */
  public static AgentOptions createLocal(
      Path dataDirectory, @Nullable Path localConfigurationFile) {
    return new AgentOptions(
        dataDirectory,
        new Endpoint(LOOPBACK_HOST, 0),
        LOOPBACK_HOST,
        0,
        0,
        null,
        null,
        dataDirectory.resolve("credentials"),
        localConfigurationFile,
        false,
        Long.MAX_VALUE);
  }
}

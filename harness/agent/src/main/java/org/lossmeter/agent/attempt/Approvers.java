package org.lossmeter.agent.attempt;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.lossmeter.agent.service.AgentContext;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.AgentClient;
import org.lossmeter.control.Credentials;

/** The agents that must all approve the use of an attached cluster without a coordinator. */
record Approvers(List<Endpoint> agents, AgentContext context) {
  private static final long REPLY_TIMEOUT_SECONDS = 30;

  boolean collectApprovals(Function<AgentApi, CompletableFuture<Boolean>> request)
      throws IOException {
    return !callAgents(request, /* fallback= */ false).contains(false);
  }

  /** Adds the lease holders that {@code agents} know, which may belong to a later inventory. */
  Approvers includeLeaseHolders() throws IOException {
    Stream<Endpoint> holders =
        callAgents(AgentApi::listLeaseHolders, List.of()).stream().flatMap(List::stream);
    return new Approvers(Stream.concat(agents.stream(), holders).distinct().toList(), context);
  }

  private <T> List<T> callAgents(Function<AgentApi, CompletableFuture<T>> request, T fallback)
      throws IOException {
    Credentials credentials = Credentials.load(context.options().credentialsDirectory());
    List<AgentClient> clients =
        agents.stream().map(agent -> new AgentClient(agent, credentials, context.group())).toList();
    try {
      List<CompletableFuture<T>> replies =
          clients.stream()
              .map(
                  client ->
                      request
                          .apply(client.getApi())
                          .orTimeout(REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                          .exceptionally(failure -> fallback))
              .toList();
      return replies.stream().map(CompletableFuture::join).toList();
    } finally {
      clients.forEach(AgentClient::close);
    }
  }
}

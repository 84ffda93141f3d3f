package org.lossmeter.coordinator.fleet;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Failures;
import org.lossmeter.rpc.RpcException;

/** The outcome of one request to several agents. Each agent is in exactly one of the maps. */
public record Replies<T>(Map<Endpoint, T> values, Map<Endpoint, Throwable> failures) {
  /** Blocks until every call has completed. */
  static <T> Replies<T> awaitAll(Map<Endpoint, CompletableFuture<T>> calls) {
    Replies<T> replies = new Replies<>(new LinkedHashMap<>(), new LinkedHashMap<>());
    calls.forEach(
        (agent, call) -> {
          try {
            replies.values.put(agent, call.join());
          } catch (CompletionException e) {
            replies.failures.put(agent, Failures.unwrapFailure(e));
          }
        });
    return replies;
  }

  public void addAll(Replies<T> other) {
    values.putAll(other.values);
    failures.putAll(other.failures);
  }

  /** Returns all values, or throws an exception that names {@code operation} and a failed agent. */
  public Map<Endpoint, T> requireAll(String operation) throws IOException {
    if (!failures.isEmpty()) {
      throw new IOException(describeFailures(operation));
    }
    return values;
  }

  /** Returns the value of {@code agent}, which must be one of {@link #listAgents}. */
  public T requireValue(Endpoint agent, String operation) throws FailedCallException {
    Throwable failure = failures.get(agent);
    if (failure != null) {
      throw new FailedCallException(
          "%s failed on agent %s: %s"
              .formatted(operation, agent, Failures.describeFailure(failure)));
    }
    return Objects.requireNonNull(values.get(agent));
  }

  public void requireSuccess(String operation) throws FailedCallException {
    if (!failures.isEmpty()) {
      throw new FailedCallException(describeFailures(operation));
    }
  }

  /** Returns every agent that was called. */
  public List<Endpoint> listAgents() {
    return Stream.concat(values.keySet().stream(), failures.keySet().stream()).toList();
  }

  /** Returns whether {@code agent} replied with an error. */
  public boolean isRefusedBy(Endpoint agent) {
    return failures.get(agent) instanceof RpcException;
  }

  public String describeFailures(String operation) {
    Map.Entry<Endpoint, Throwable> first = failures.entrySet().iterator().next();
    return "%s failed on agent %s%s: %s"
        .formatted(
            operation,
            first.getKey(),
            failures.size() > 1 ? " and " + (failures.size() - 1) + " more" : "",
            Failures.describeFailure(first.getValue()));
  }
}

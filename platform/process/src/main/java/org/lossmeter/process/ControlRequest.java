package org.lossmeter.process;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.network.LinkControl;
import org.lossmeter.network.LinkCount;
import org.lossmeter.network.LinkRule;

/**
 * One {@link LinkControl} call from the agent to a role process, sent as a line of JSON. The
 * process answers with the line {@code reply ID COUNTS}, where the counts are a JSON array.
 *
 * @param rule the argument of {@link Operation#ADD_RULE}
 * @param name the rule ID or process name that the other operations take
 */
public record ControlRequest(long id, Operation operation, @Nullable LinkRule rule, String name) {
  /** The line that a process prints once it is listening. */
  public static final String READY_LINE = "ready";

  public static final String REPLY_PREFIX = "reply ";

  /** The methods of {@link LinkControl}. */
  public enum Operation {
    ADD_RULE,
    REMOVE_RULES,
    LIST_COUNTS,
    DISCARD_FROM
  }

  /** Makes the call on {@code links}; the list is empty for a method without a result. */
  CompletableFuture<List<LinkCount>> applyTo(LinkControl links) {
    return switch (operation) {
      case ADD_RULE ->
          links.addRule(Objects.requireNonNull(rule, "rule")).thenApply(done -> List.of());
      case REMOVE_RULES -> links.removeRules(name).thenApply(done -> List.of());
      case LIST_COUNTS -> links.listCounts(name);
      case DISCARD_FROM -> links.discardFrom(name).thenApply(done -> List.of());
    };
  }
}

package org.lossmeter.process;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lossmeter.network.LinkControl;
import org.lossmeter.network.LinkCount;
import org.lossmeter.network.LinkRule;
import org.lossmeter.settings.AttemptPlan;

/**
 * One {@link LinkControl} call or new plan from the agent to a role process, sent as a line of
 * JSON. The process answers with the line {@code reply ID COUNTS}, where the counts are a JSON
 * array.
 *
 * @param rule the argument of {@link Operation#ADD_RULE}
 * @param name the rule ID or process name that the other operations take
 * @param plan the argument of {@link Operation#UPDATE_PLAN}
 */
public record ControlRequest(
    long id,
    Operation operation,
    @Nullable LinkRule rule,
    String name,
    @Nullable AttemptPlan plan) {
  /** The line that a process prints once it is listening. */
  public static final String READY_LINE = "ready";

  public static final String REPLY_PREFIX = "reply ";

  /** The methods of {@link LinkControl}, and the delivery of a plan. */
  public enum Operation {
    ADD_RULE,
    REMOVE_RULES,
    LIST_COUNTS,
    DISCARD_FROM,
    UPDATE_PLAN
  }

  /** Makes the call on {@code links}; the list is empty for a method without a result. */
  CompletableFuture<List<LinkCount>> applyTo(
      LinkControl links, Consumer<AttemptPlan> planListener) {
    return switch (operation) {
      case ADD_RULE ->
          links.addRule(Objects.requireNonNull(rule, "rule")).thenApply(done -> List.of());
      case REMOVE_RULES -> links.removeRules(name).thenApply(done -> List.of());
      case UPDATE_PLAN -> {
        planListener.accept(Objects.requireNonNull(plan, "plan"));
        yield CompletableFuture.completedFuture(List.of());
      }
      case LIST_COUNTS -> links.listCounts(name);
      case DISCARD_FROM -> links.discardFrom(name).thenApply(done -> List.of());
    };
  }
}

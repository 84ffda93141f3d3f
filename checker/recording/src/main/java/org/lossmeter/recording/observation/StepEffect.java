package org.lossmeter.recording.observation;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a step did to {@code target}, or to its link with {@code peer}.
 *
 * <p>A link step has an entry with a peer for each pair that had a connection under its rule, even
 * an idle one. Its entries without a peer say whether a target or peer ran during the step (1) or
 * not (0).
 *
 * @param count the processes, disk operations, backlogs, or bytes and connections affected
 */
public record StepEffect(String target, @Nullable String peer, long count) {
  /** The target of an effect on the load as a whole. */
  public static final String CLIENTS = "clients";

  public StepEffect {
    Objects.requireNonNull(target, "target");
  }

  public static StepEffect ofProcess(String target, long count) {
    return new StepEffect(target, null, count);
  }
}

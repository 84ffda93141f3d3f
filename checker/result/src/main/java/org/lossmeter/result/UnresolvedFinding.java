package org.lossmeter.result;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * An unresolved round of a profile under test, or a loss of an unknown system, in a campaign whose
 * attempts the pool lacks.
 *
 * @param fingerprint null if 0.4.0 recorded the round, or 0.3.0 did and its output directory is
 *     gone. The finding may then concern any system
 * @param excluded whether {@code --exclude} sets it aside, which it never does with a loss
 */
public record UnresolvedFinding(
    String campaignId,
    @Nullable Fingerprint fingerprint,
    boolean excluded,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean loss) {
  public UnresolvedFinding {
    excluded = excluded && !loss;
  }
}

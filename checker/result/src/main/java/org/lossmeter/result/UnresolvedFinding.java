package org.lossmeter.result;

import org.jspecify.annotations.Nullable;

/**
 * An unresolved round of a profile under test, in a campaign whose attempts the pool lacks.
 *
 * @param fingerprint null if 0.4.0 recorded the round, which may then concern any system. That also
 *     stands for a loss or an unresolved round of 0.3.0 whose output directory is gone
 * @param excluded whether the user named its campaign in {@code --exclude}
 */
public record UnresolvedFinding(
    String campaignId, @Nullable Fingerprint fingerprint, boolean excluded) {}

package org.lossmeter.result;

import org.jspecify.annotations.Nullable;

/**
 * An unresolved round of a profile under test, in a campaign whose attempts the pool lacks.
 *
 * @param fingerprint null if 0.4.0 recorded the round, which may then concern any system
 * @param excluded whether the user named its campaign in {@code --exclude}
 */
public record UnresolvedFinding(
    String campaignId, @Nullable Fingerprint fingerprint, boolean excluded) {}

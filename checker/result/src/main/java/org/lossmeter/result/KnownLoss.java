package org.lossmeter.result;

/**
 * A loss of a profile under test or a control, in a campaign whose attempts the pool lacks.
 *
 * @param lostCount 0 if the missing acknowledged writes are all in the log
 */
public record KnownLoss(
    String campaignId, long lostCount, Fingerprint fingerprint, boolean control) {}

/**
 * Decides a campaign from its attempts, with no I/O, no wording and no knowledge of a database.
 * Read {@code AttemptSummary} (what a rerun replaces), {@code Pooling} (what shares a row), then
 * {@code CampaignRules} (the verdict) and {@code AnswerRules} (each profile's answer).
 */
package org.lossmeter.rules.campaign;

package org.lossmeter.report;

import org.lossmeter.result.Verdict;

/**
 * The text of one finding that keeps a campaign from zero loss.
 *
 * @param verdict loss or inconclusive
 */
public record FindingText(Verdict verdict, String message) {}

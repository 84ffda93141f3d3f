package org.lossmeter.report;

import org.lossmeter.result.Verdict;

/**
 * One fact that keeps a campaign from zero loss.
 *
 * @param verdict loss or inconclusive
 */
public record Finding(Verdict verdict, String message) {}

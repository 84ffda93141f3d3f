package org.lossmeter.recording;

import java.util.regex.Pattern;
import org.lossmeter.common.fact.ReferenceStep;

/**
 * Brackets a fault step in one client's sequence numbers.
 *
 * @param step the name from {@link #qualifyStep}
 * @param before the last sequence number sent before the injection began, or 0
 * @param after the last sequence number sent when the client learned that the injection was
 *     confirmed
 */
public record Marker(int clientId, String step, long before, long after) {
  /** The step whose {@code before} marker is offset 0 of a loss window. */
  public static final String REFERENCE_STEP = ReferenceStep.NAME;

  /** Marks the start of the interval before a fault in which the load must be acknowledged. */
  public static final String WINDOW_STEP = "lossmeter:window";

  private static final Pattern ROUND_PREFIX = Pattern.compile("^round-[0-9]+/");

  /** Returns the marker name of {@code step} in the round {@code roundNumber}, counted from 1. */
  public static String qualifyStep(int roundNumber, String step) {
    return roundNumber == 1 ? step : "round-" + roundNumber + "/" + step;
  }

  /** Returns whether {@code name} is the {@link #WINDOW_STEP} of any round. */
  public static boolean isWindowStep(String name) {
    return ROUND_PREFIX.matcher(name).replaceFirst("").equals(WINDOW_STEP);
  }

  /** Compares two results of {@link #qualifyStep}. */
  static boolean haveSameRound(String firstName, String secondName) {
    int prefixLength = firstName.indexOf('/') + 1;
    return secondName.indexOf('/') + 1 == prefixLength
        && firstName.regionMatches(0, secondName, 0, prefixLength);
  }

  /** Returns the name of a read and of its cut marker. {@code index} is unique in the round. */
  public static String formatReadName(int roundNumber, int index) {
    return qualifyStep(roundNumber, "lossmeter:read-" + index);
  }

  /** Returns this marker with the name that its step has in the round {@code roundNumber}. */
  public Marker moveToRound(int roundNumber) {
    String unqualified = ROUND_PREFIX.matcher(step).replaceFirst("");
    return new Marker(clientId, qualifyStep(roundNumber, unqualified), before, after);
  }

  public Marker {
    if (before < 0 || after < before) {
      throw new IllegalArgumentException(
          "marker of clientId "
              + clientId
              + " needs 0 <= before <= after: before="
              + before
              + ", after="
              + after);
    }
  }
}

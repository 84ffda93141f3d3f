package org.lossmeter.rules.trial;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.IdentityRange;

/**
 * Rows of one kind that a correct database would not have returned.
 *
 * @param count identities, or rows for {@link Kind#CORRUPT}
 * @param identities for {@link Kind#CORRUPT}, the identities that the listed rows claim
 * @param omittedRangeCount the ranges after {@code identities}; null if there are none
 */
public record Anomaly(
    Kind kind, long count, List<IdentityRange> identities, @Nullable Long omittedRangeCount) {
  /** How a row is anomalous. */
  public enum Kind {
    LOG_ONLY,
    STATE_ONLY,
    DUPLICATE,
    /** A valid row whose identity was never issued. */
    UNEXPECTED,
    CORRUPT,
    REJECTED_PRESENT;

    /** Returns the lowercase name used in files and reports. */
    @JsonValue
    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}

package org.lossmeter.result;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** Whether zero loss can be promised for a profile under test. */
public enum Answer {
  YES,
  NOT_YET,
  NO;

  /** Returns the lowercase name used in files. */
  @JsonValue
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}

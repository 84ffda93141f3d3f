package org.lossmeter.common;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** An enum whose constants appear in recordings and reports in lowercase with underscores. */
public interface SnakeCaseLabeled {
  String name();

  @JsonValue
  default String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}

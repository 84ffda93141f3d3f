package org.lossmeter.settings;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** An enum whose constants appear in files and messages in lowercase with hyphens. */
public interface Labeled {
  String name();

  @JsonValue
  default String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}

package org.lossmeter.recording.observation;

import org.jspecify.annotations.Nullable;

/**
 * A question about the user's cluster that its files or its capture leave open.
 *
 * @param setting the key with which the user's configuration states the answer, such as {@code
 *     persisted_settings}
 * @param description a sentence that says what is unknown
 * @param remedy what a yes needs; null if a capture or a statement in {@code setting} answers it
 */
public record MissingInput(String setting, String description, @Nullable String remedy) {
  public MissingInput(String setting, String description) {
    this(setting, description, null);
  }

  /** Returns what a yes needs, as a noun phrase. */
  public String formatRemedy() {
    return remedy == null ? "a capture, or your statement in " + setting : remedy;
  }

  /** Returns the description, and what a yes needs. */
  public String formatRequirement() {
    return description + " A yes needs " + formatRemedy() + ".";
  }
}

package org.lossmeter.recording.observation;

/**
 * A question about the user's cluster that its files leave open.
 *
 * @param setting the key with which the user's configuration states the answer, such as {@code
 *     persisted_settings}. A {@code capture} answers every such question
 * @param description a sentence that says what is unknown
 */
public record MissingInput(String setting, String description) {
  /** Returns the description, and what a yes needs. */
  public String formatRequirement() {
    return description + " A yes needs a capture, or your statement in " + setting + ".";
  }
}

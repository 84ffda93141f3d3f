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
  /** The {@code setting} of data on a tmpfs, which no key can state. */
  public static final String TMPFS = "tmpfs";

  public MissingInput(String setting, String description) {
    this(setting, description, null);
  }

  /** {@code path} names the setting that puts a server's data on a tmpfs. */
  public static MissingInput createForTmpfs(String path) {
    return new MissingInput(
        TMPFS,
        path + " is on a tmpfs, which a power cut erases, but a trial keeps its files on disk.",
        "that data on a disk");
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

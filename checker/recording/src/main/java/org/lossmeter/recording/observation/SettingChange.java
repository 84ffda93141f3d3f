package org.lossmeter.recording.observation;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * A server setting that differs from the user's configuration. Its values hold no secret, and no
 * port or path of the trial.
 *
 * @param userValue the value in the user's files or the vendor's default; null if it is withheld
 * @param trialValue the value that ran; null if the setting was dropped or is withheld
 */
public record SettingChange(
    String name, Kind kind, @Nullable String userValue, @Nullable String trialValue) {
  /** Why lossmeter changed a setting. */
  public enum Kind {
    /**
     * It sets an identity, or could reach outside the trial: an address, path, secret or command.
     */
    @JsonProperty("isolation")
    ISOLATION,

    /** The measurement needs {@code trialValue}. */
    @JsonProperty("required")
    REQUIRED,

    /**
     * {@code name} is a file in the user's data directory that could not be read, and did not run.
     */
    @JsonProperty("unread")
    UNREAD
  }

  public static SettingChange createIsolation(String name) {
    return new SettingChange(name, Kind.ISOLATION, null, null);
  }

  public static SettingChange createUnread(String fileName) {
    return new SettingChange(fileName, Kind.UNREAD, null, null);
  }

  public static SettingChange createRequired(String name, String userValue, String trialValue) {
    return new SettingChange(name, Kind.REQUIRED, userValue, trialValue);
  }
}

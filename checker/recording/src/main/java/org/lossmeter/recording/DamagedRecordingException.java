package org.lossmeter.recording;

import java.io.IOException;

/**
 * A recording is incomplete, fails its checksums or is malformed. The message names no absolute
 * path.
 */
public final class DamagedRecordingException extends IOException {
  private static final long serialVersionUID = 1L;

  public DamagedRecordingException(String message) {
    super(message);
  }

  public DamagedRecordingException(String message, Throwable cause) {
    super(message, cause);
  }

  public Invalidity toInvalidity() {
    return new Invalidity(Reason.RECORDING_DAMAGED, String.valueOf(getMessage()));
  }
}

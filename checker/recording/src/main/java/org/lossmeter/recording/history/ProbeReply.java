package org.lossmeter.recording.history;

import com.fasterxml.jackson.annotation.JsonProperty;

/** The reply to an admission probe, which is a write of zero rows over the load's own route. */
public enum ProbeReply {
  /** The server accepted the write. */
  @JsonProperty("admitted")
  ADMITTED,
  /** The server replied that it accepts no writes, for example because it is not the primary. */
  @JsonProperty("refused")
  REFUSED,
  /** No reply arrived. */
  @JsonProperty("silent")
  SILENT,
  /** A permission or connection-limit error, which is no evidence. */
  @JsonProperty("error")
  ERROR
}

package org.lossmeter.recording.history;

import com.fasterxml.jackson.annotation.JsonProperty;

/** The reply to an admission probe, which is a write of zero rows over the load's own route. */
public enum ProbeReply {
  /** The server accepted the write. */
  @JsonProperty("admitted")
  ADMITTED,
  /** The server accepts no writes: it is no primary, is handing over, or has too few replicas. */
  @JsonProperty("refused")
  REFUSED,
  /** The server, or a router before it, refused or closed the connection. */
  @JsonProperty("disconnected")
  DISCONNECTED,
  /** No reply arrived. */
  @JsonProperty("silent")
  SILENT,
  /** Any other error, such as that of a permission or a connection limit, which is no evidence. */
  @JsonProperty("error")
  ERROR
}

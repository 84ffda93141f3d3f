package org.lossmeter.recording.observation;

import com.fasterxml.jackson.annotation.JsonProperty;

/** What a status request showed about a database node. */
public enum NodeRole {
  /** The node accepts clients' writes. */
  @JsonProperty("primary")
  PRIMARY,
  /** The node replies and refuses writes. */
  @JsonProperty("replica")
  REPLICA,
  @JsonProperty("unreachable")
  UNREACHABLE,
  /** Nobody asked, because the controller was stopped or replaced. */
  @JsonProperty("unobserved")
  UNOBSERVED
}

package org.lossmeter.rules.trial;

import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.ReadRows;

/** A read whose {@code rows} hold each write of {@code covered} that the primary had. */
public record CoveredRead(IdentitySet covered, ReadRows rows) {
  public IdentitySet findAbsent() {
    return covered.subtract(rows.state().valid());
  }
}

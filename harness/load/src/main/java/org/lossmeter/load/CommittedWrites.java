package org.lossmeter.load;

import java.util.List;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Markers;
import org.lossmeter.recording.Outcomes;

/** What the workers' streams hold so far. More entries may follow. Thread-safe. */
public interface CommittedWrites {
  /** Returns the markers of {@code step}. */
  List<Marker> listMarkers(String step);

  /** Returns the markers of every step. */
  Markers buildMarkers();

  /** Returns the issued writes of {@code selection}. One without an outcome so far is uncovered. */
  Outcomes selectOutcomes(IdentitySet selection);
}

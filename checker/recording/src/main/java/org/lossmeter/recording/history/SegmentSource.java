package org.lossmeter.recording.history;

import org.lossmeter.recording.Recording;

/** Gives the checker the segments of an attempt one at a time. */
public interface SegmentSource {
  /** Callers must not modify the index. */
  SegmentIndex getIndex();

  /** Returns the content of a segment of the index, or throws an unchecked exception. */
  Recording loadSegment(SegmentId id);
}

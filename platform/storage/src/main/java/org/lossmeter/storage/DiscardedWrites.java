package org.lossmeter.storage;

/** What a power cut removed. {@code tornCount} is the number of writes of which a part remains. */
public record DiscardedWrites(long byteCount, int tornCount) {}

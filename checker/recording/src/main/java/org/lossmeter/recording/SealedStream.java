package org.lossmeter.recording;

/** The final length and content digest of one ledger stream. */
public record SealedStream(String name, long entryCount, String digest) {}

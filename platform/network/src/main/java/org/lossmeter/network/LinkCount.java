package org.lossmeter.network;

/**
 * The packets dropped, or the bytes held plus the connections blocked or reset, from {@code sender}
 * to {@code receiver}.
 */
public record LinkCount(String sender, String receiver, long count) {}

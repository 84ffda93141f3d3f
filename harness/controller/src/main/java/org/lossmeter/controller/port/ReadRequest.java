package org.lossmeter.controller.port;

/**
 * A read of {@code node} under load.
 *
 * @param nextCursor the cursor that was just taken on {@code node}, if any
 * @param name the name of the read and of its cut marker
 */
public record ReadRequest(String node, String cursor, String nextCursor, String name) {}

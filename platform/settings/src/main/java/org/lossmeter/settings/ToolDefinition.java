package org.lossmeter.settings;

/**
 * What a trial records of the entry that {@code failover.tool} names. It holds no command line.
 *
 * @param sha256 covers the commands, the content of their files, and {@code version}
 * @param version the output of the entry's {@code version} program; empty without one
 * @param monitor whether the entry has that program
 * @param router whether the entry has that program
 */
public record ToolDefinition(String sha256, String version, boolean monitor, boolean router) {}

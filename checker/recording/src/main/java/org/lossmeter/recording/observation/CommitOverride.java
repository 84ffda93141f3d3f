package org.lossmeter.recording.observation;

/**
 * A setting of a role or database under which sessions commit with less durability than the load's
 * own sessions.
 *
 * @param scope the sessions that it applies to, such as {@code role payments}
 */
public record CommitOverride(String scope, String name, String value) {}

package org.lossmeter.control;

import org.lossmeter.settings.Role;

/**
 * A process that cannot run: a harness process in a crash loop, or a database node that exited
 * without a fault step and is still down.
 *
 * @param description names the process, its exit code and the error in its log
 */
public record ProcessFailure(String name, Role role, String description) {}
